# Needs version 0.1.
# Input: A adds `a` and removes `4`. B removes `a`, and A is undone. C's edit, which was signed before B's, removes `1 a` and displaces B's. C is undone.
# Happens: `a` is back, with B's removal held. Right: it stays out. CONTROL=1: there is no edit of B's, and C's lands before A is undone.
from story import *

A, B, C = start("ABC", level_0=True)
[f] = files(f="1 2 3 4 5")
edit = A.put(f, "1 a 2 3 5")
late = C.repo.sign(read("f").write(lines("2 3 5")), message="Edit")
if CONTROL:
    C.repo.send(late)
else:
    B.put("f", "1 2 3 5")
A.undo(edit)
stale = C.repo.send(late).op
scene(text("f") == "2 3 4 5")
said = C.undo(stale)["said"]
verdict("a" not in text("f").split(), said)
