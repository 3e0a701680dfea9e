# Both move `e`, and B also deletes `c`. With CONTROL=1, B leaves `c`.
from story import *

A, B, C = start("ABC")
(f,) = files(f="a b c d e f g h")
first = A.put(f, "e a b c d f g h")
B.put(f, "a b c d f g e h" if CONTROL else "a b d f e g h")
# Keeping all would double `e`, so the same file is given by hand.
C.decides("--all") or C.merge("e a b c d f g e h" if CONTROL else "e a b d f e g h")
result = C.undo(first)
verdict("e" in text("f").split(), result["said"])
