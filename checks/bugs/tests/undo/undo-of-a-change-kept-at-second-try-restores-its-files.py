# Input: B's change edits f and g and deletes h. It is held, kept, held again by an undo, and kept. Then it is undone. CONTROL=1 keeps it only once.
# Happens: f is `2 3`, g is `4`, h stays deleted, and nothing is listed as left. Right: the files are as before it was kept.
from story import *

A, B, C = start("ABC")
f, g, h = files(f="1 2 3", g="4 5", h="6")
A.put(f, "a 2 3")
before = tree()
op = B.land(f.write(lines("b 2 3")), g.write(lines("4 b")), h.delete())
decision = C.decide("--keep", op)
if not CONTROL:
    C.undo(decision)
    [side] = [it for it in only_conflict().contenders if not it.in_tree]
    C.decide("--keep", side.op)
scene(text("g") == "4 b")
said = C.undo(op)["said"]
verdict(tree() == before, said)
