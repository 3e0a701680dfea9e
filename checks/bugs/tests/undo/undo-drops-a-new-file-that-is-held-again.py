# B's new file is dropped, and held again by an undo. Right: undoing B's change drops it.
# With CONTROL=1, the file is not dropped and held again first.
from story import *

A, B, C = start("ABC")
late = B.repo.sign(ogv.create("n", "B\n"), message="Add")
A.land(ogv.create("n", "A\n"))
added = B.repo.send(late)
scene(added.held)
if not CONTROL:
    C.undo(C.decide("--drop"))
scene(held() == ["B"])
said = B.undo(added.op)["said"]
verdict(not conflicts(), said)
