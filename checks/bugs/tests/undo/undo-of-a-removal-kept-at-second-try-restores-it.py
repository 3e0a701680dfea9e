# Input: B's edit only removes a line, and is held. It is dropped, held again by an undo, and kept. Then it is undone. CONTROL=1: no drop first.
# Wrong: "nothing is left to undo". Right: A's line is back.
from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 3")
A.put(f, "1 a 3")
op = B.put(f, "1 3")
if not CONTROL:
    C.undo(C.decide("--drop"))
[side] = [it for it in only_conflict().contenders if not it.in_tree]
C.decide("--keep", side.op)
scene(text("f") == "1 3")
said = C.undo(op)["said"]
verdict(text("f") == "1 a 3", said)
