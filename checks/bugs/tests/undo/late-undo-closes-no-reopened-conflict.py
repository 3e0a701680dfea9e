# Input: A's edit crosses a delete, and is dropped. C's edit crosses it too. An undo of C's is planned, the drop is undone, and the plan is saved. CONTROL=1 plans it last.
# Wrong: A's line is in no conflict, though the drop stands undone. Right: it is held.
from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 3")
B.land(f.delete())
A.put(f, "1 2 3 a")
drop = B.decide("--drop")
op = C.put(f, "c 1 2 3")
late = None if CONTROL else C.draft(undo={"op": op})
B.undo(drop)
scene("a" in held())
C.post(late or C.draft(undo={"op": op}))
verdict("a" in held())
