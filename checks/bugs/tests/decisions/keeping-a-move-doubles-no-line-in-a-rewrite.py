# A moves `b` down and adds a line beside it. B's move of `b` is held, and is kept. With CONTROL=1, A adds its line at the end.
from story import *

A, B = start("AB")
(f,) = files(f="a b c d e f g h i")
A.put(f, "a c d e f g b h i A1" if CONTROL else "a c d e f g b A1 h i")
kept = B.put(f, "a c d b e f g h i")
scene(len(conflicts()) == 1 and "A1" in text("f"))
B.decide("--keep", kept)
verdict(text("f").split().count("b") == 1 and "A1" in text("f"))
