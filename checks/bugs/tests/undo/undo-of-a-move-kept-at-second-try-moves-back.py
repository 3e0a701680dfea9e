# Input: A and B move f to different paths. B's held move is kept, held again by an undo, and kept. Then it is undone. CONTROL=1 keeps it once.
# Wrong: "nothing is left to undo". Right: the file is at A's path.
from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 3")
A.land(f.move("a"))
op = B.land(f.move("b"))
decision = C.decide("--keep", op)
if not CONTROL:
    C.undo(decision)
    [side] = [it for it in only_conflict().contenders if not it.in_tree]
    C.decide("--keep", side.op)
scene(list(tree()) == ["b"])
said = C.undo(op)["said"]
verdict(list(tree()) == ["a"], said)
