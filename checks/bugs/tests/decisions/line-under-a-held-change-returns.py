"""B's edit is held. C's change to two files is built on it, removes its line `b`, and is held too. A merge by hand of C's change
closes both conflicts, and then C's change is undone.
Wrong: `b` is nowhere, and the result does not say so. Right: it is in the tree or in a conflict, or the result lists it as left."""

from story import *

A, B, C, D, E = start()
f, g = files(f="1 old 2", g="1")
edit = B.repo.sign(f.write(lines("1 b 2")), message="Edit")
change = C.repo.sign(edit.applied_to(f).write(lines("1 2")), g.write(lines("1 c")), message="Edit")
A.put(f, "1 a 2")
B.repo.send(edit)
op = C.repo.send(change).op
D.merge("1 a 2", only_conflict("held_change"))
scene(not conflicts())
said = E.undo(op)["said"]
verdict("b" in text("f").split() + held() or "f:" in said, f"said {said!r}")
