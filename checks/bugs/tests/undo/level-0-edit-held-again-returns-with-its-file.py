# Needs version 0.1.
# Input: B deletes `f`, and A's edit of it is undone. The delete is undone and redone. A's edit is redone, which opens its conflict again. The redo of the delete is undone. CONTROL=1 keeps all instead.
# Wrong: `a` is neither in the tree nor held. Right: it is in one of them.
from story import *

A, B, C = start("ABC", level_0=True)
[f] = files(f="1 2")
delete = B.land(f.delete())
undo = C.undo(A.put(f, "a 1 2"))["op"]
redo = C.undo(C.undo(delete)["op"])["op"]
C.undo(undo)
scene("a" in held())
said = C.decide("--all") if CONTROL else C.undo(redo)["said"]
verdict("a" in text("f").split() + held(), said)
