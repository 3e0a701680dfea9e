# Input: B's change removes lines and adds a file. It is held, undone and redone. It is kept, that is undone, and it is kept again.
# That keep is undone, then the change, and then the keep's undo. CONTROL=1: it is kept only once.
# Wrong: the lines go again. Right: they stay.
from story import *

A, B, C = start("ABC")
[f] = files(f="0 1 2 3 4")
A.put(f, "0 1 2 4")
change = B.land(f.write(lines("0 3 4")), ogv.create("new", lines("b")))
C.undo(C.undo(change)["op"])
CONTROL or C.undo(C.decide("--all"))
unkept = C.undo(C.decide("--all"))["op"]
C.undo(change)
scene(tree() == {"f": "0 1 2 4"})
said = C.undo(unkept, ".")["said"]
verdict(tree() == {"f": "0 1 2 4"}, said)
