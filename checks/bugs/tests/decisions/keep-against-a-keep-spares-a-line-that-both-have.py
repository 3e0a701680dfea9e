"""A rewrites a line, and a keep of B's edit overrules that. D's edit, which left the line alone, then clashes with that keep and is kept.
Wrong: A's rewrite is back, and the line that both the file and D had is gone. Right: it stays, or the keep is refused."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 x 2 3 4")
A.put(f, "1 a 2 3 4")
C.decide("--keep", B.put(f, "1 x 3 4"))
scene(text("f") == "1 x 3 4")
C.decides("--keep", D.put(f, "1 x 2 d 3 4"))
verdict("x" in text("f").split())
