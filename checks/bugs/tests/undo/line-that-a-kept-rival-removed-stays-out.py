"""A and B both replace `old`, and the decision keeps all. A is undone, and then B.
Wrong: undoing A brings `old` back beside B's line, although B removed it too, and nothing is said. Right: 1 b 2, and then 1 old 2."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 old 2")
a, b = A.put(f, "1 a 2"), B.put(f, "1 b 2")
C.decide("--all")
said, between = E.undo(a)["said"], text("f")
E.undo(b)
verdict((between, text("f")) == ("1 b 2", "1 old 2"), f"after undoing A: {between!r}, said {said!r}")
