"""A removes line 2, and B's removal of line 3 is held. B's side is kept, and that is undone. All is kept. A's edit is undone.
Wrong: line 2 stays out, and the refusal says that B has also removed it, which nobody but A has. Right: it is back.
`CONTROL=1` leaves out the keep and its undo."""

# Known issue: After a conflict is decided, reopened by undo and kept whole, undoing one side's line removal is refused, wrongly blaming the other side. [wrong answer]

from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 3 4")
op = A.put(f, "1 3 4")
B.put(f, "1 2 4")
CONTROL or C.undo(C.decide("--keep", "B"))
C.decide("--all")
scene(text("f") == "1 4")
said = C.undo(op)["said"]
verdict(text("f") == "1 2 4", said)
