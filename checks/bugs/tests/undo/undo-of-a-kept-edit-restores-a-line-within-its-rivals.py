"""C adds a line within A's contested block. Keeping B's held edit removes all of that. B is undone.
Wrong: C's line stays out, as if the decider had removed it by choice. Right: the undo "takes back what the keep did for it" (conflicts.md).
CONTROL=1: the keep is undone instead."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2")
_, b = A.put(f, "1 a0 a1 2"), B.put(f, "1 b 2")
C.put("f", "1 a0 c a1 2")
keep = D.decide("--keep", b)
said = D.undo(keep if CONTROL else b)["said"]
verdict(text("f") == "1 a0 c a1 2", said)
