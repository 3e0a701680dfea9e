# A moves `h` up, and B's insertion at its new place is held. C adds two lines where `h` was. With CONTROL=1, C adds them further down.
from story import *

A, B, C = start("ABC")
(f,) = files(f="a b c d e f g h i j")
A.put(f, "a b h c d e f g i j")
kept = B.put(f, "a b B1 c d e f g h i j")
C.put("f", "a b h c d e f g i j C1 C2" if CONTROL else "a b h c d e f g C1 C2 i j")
scene("B1" in held() and "C1 C2" in text("f"))
B.decide("--keep", kept)
verdict("B1" in text("f") and "C1 C2" in text("f"))
