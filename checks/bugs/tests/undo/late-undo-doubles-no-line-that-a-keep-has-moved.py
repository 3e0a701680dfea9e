"""A removes a line, and B's move of it is held. C signs an undo of A. Before that arrives, D keeps B's move.
Wrong: the line is there twice, with no conflict and no remark. Right: it is there once, or one of those tells.
CONTROL=1: C signs after the keep."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 x 2 3 4 5 6 7")
removal, move = A.put(f, "1 2 3 4 5 6 7"), B.put(f, "1 2 3 4 5 6 x 7")
CONTROL and D.decide("--keep", move)
undo = C.draft(undo={"op": removal})
CONTROL or D.decide("--keep", move)
C.post(undo)
verdict(text("f").count("x") == 1 or conflicts() or undo["foreseen"]["left"], undo["foreseen"]["left"])
