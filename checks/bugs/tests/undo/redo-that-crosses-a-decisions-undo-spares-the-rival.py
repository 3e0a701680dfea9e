# Input: B's held edit is kept over A's, and undone. An undo of that undo is planned. The decision is undone, and then the plan is saved.
# Wrong: B's line is in the tree and also held, and A's is gone. Right: A's is in the tree, as in either order of the two. CONTROL=1 saves the plan first.
from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2 3")
A.put(f, "1 a 3")
op = B.put(f, "1 b 3")
decision = C.decide("--keep", op)
undo = C.undo(op)["op"]
scene(text("f") == "1 a 3")
redo = C.draft(undo={"op": undo})
CONTROL and C.post(redo)
said = D.undo(decision)["said"]
CONTROL or C.post(redo)
verdict(text("f") == "1 a 3" and "b" in held(), said)
