"""B's held edit is kept, and C moves one of its lines. The keep is undone, which leaves that line, and B's edit is kept again.
Wrong: the line is there twice, and the keep does not say so. Right: it is there once, or the keep is refused. CONTROL=1: C moves nothing."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="0 1 2 3 4")
A.put(f, "0 a 2 3 4")
B.put(f, "0 b moved 2 3 4")
keep = D.decide("--keep", "B")
CONTROL or C.put("f", "0 b 2 3 moved 4")
D.undo(keep)
D.decides("--keep", "B")
verdict(text("f").count("moved") == 1)
