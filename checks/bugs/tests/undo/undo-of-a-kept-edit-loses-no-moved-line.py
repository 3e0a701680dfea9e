# A moves `c` down, and B's insertion below its old place is held, kept and undone. With CONTROL=1 the decision is undone instead.
from story import *

A, B, C = start("ABC")
(f,) = files(f="a b c d e f g h")
A.put(f, "a b d e f c g h")
kept = B.put(f, "a b c B1 d e f g h")
decision = C.decide("--keep", kept)
scene(text("f").startswith("a b c B1 d"))
result = C.undo(decision if CONTROL else kept)
verdict(text("f").split().count("c") == 1 and "B1" not in text("f"), result["said"])
