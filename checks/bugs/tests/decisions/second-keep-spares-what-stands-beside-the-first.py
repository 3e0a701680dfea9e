"""A removes `1` and `4`. B and C each rewrite what is between them, and are held. Keeping B brings both lines back.
D adds a line below B's, and then C is kept.
Wrong: `4` goes, which B and C both have, or D's line does. Right: only B's goes."""

from story import *

A, B, C, D = start("ABCD")
f, g = files(f="0 1 2 3 4 5", g="g")
A.put(f, "0 2 3 5")
D.decide("--keep", B.land(f.write(lines("0 1 b 4 5")), g.write("b\n")))
D.put("f", "0 1 b d 4 5")
D.decide("--keep", C.put(f, "0 1 c 3 4 5"))
verdict(text("f") == "0 1 c 3 d 4 5")
