"""B's rewrite of `2` is held between A's and C's. Keeping all is undone, and B is kept. D adds a line below `1`, and that keep is undone.
Wrong: `2` and C's line come back above D's. Right: they come back below it, as they do without the first decision.
CONTROL=1 leaves that out."""


from story import *

A, B, C, D = start("ABCD")
[f] = files(f="0 1 2 3 4")
A.put(f, "0 a 2 3 4")
B.put(f, "0 1 b 3 4")
C.put(f, "0 1 2 c 4")
CONTROL or A.undo(A.decide("--all"))
keep = A.decide("--keep", "B")
D.put("f", "0 1 d b 3 4")
A.undo(keep)
verdict(text("f") == "0 a d 2 c 4")
