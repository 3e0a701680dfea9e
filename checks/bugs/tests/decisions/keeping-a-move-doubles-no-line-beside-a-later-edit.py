# A moves `b` down, and B's move of it is held. C adds a line below A's copy, and B's side is kept. With CONTROL=1, C adds it at the end.
from story import *

A, B, C = start("ABC")
(f,) = files(f="a b c d e f g h i")
A.put(f, "a c d e f g b h i")
kept = B.put(f, "a c d b e f g h i")
C.put("f", "a c d e f g b h i C1" if CONTROL else "a c d e f g b C1 h i")
scene(len(conflicts()) == 1 and "C1" in text("f"))
B.decide("--keep", kept)
verdict(text("f").split().count("b") == 1 and "C1" in text("f"))
