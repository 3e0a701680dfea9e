"""B's held edit replaces `old` and, further down, deletes `x` and replaces `y`. C keeps it, the decision is undone, and D keeps it again.
Wrong: the second decision leaves `x` in the file, closes the conflict, and says nothing. Right: the same file as the first time."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 old 2 3 x 4 5 y 6")
A.put(f, "1 a 2 3 x 4 5 y 6")
B.put(f, "1 b 2 3 4 5 b2 6")
decision = C.decide("--keep", "B")
first = blame("f")
D.decide("--keep", E.undo(decision)["op"])
verdict(blame("f") == first, f"the first time {first!r}, and now")
