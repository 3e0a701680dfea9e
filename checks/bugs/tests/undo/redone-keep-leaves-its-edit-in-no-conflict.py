"""B's held edit is kept, and that is undone. It is dropped, and that is undone too. Then the first undo is undone, so the keep counts again.
Wrong: B's edit is in the tree, and is also still held in an open conflict. Right: no conflict is left.
`CONTROL=1` leaves out the drop and its undo."""

# Known issue: Redoing an undone keep, after a drop was also undone, leaves the edit both in the tree and held in an open conflict. [wrong answer]

from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 3")
A.put(f, "1 a 3")
B.put(f, "1 b 3")
unkept = C.undo(C.decide("--keep", "B"))["op"]
CONTROL or C.undo(C.decide("--drop"))
said = C.undo(unkept)["said"]
verdict(("b" in text("f").split()) != bool(conflicts()), said)
