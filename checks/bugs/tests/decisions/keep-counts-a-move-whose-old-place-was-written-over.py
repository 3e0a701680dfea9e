"""D cuts a line, E rewrites the line above its place, and A pastes it elsewhere. B's stale insertion at that place is kept.
Wrong: the line is nowhere. Right: it is there once, or the keep is refused. CONTROL=1: E rewrites nothing."""

from story import *

A, B, C, D, E = start("ABCDE")
[f] = files(f="0 1 2 3 4 x 5")
D.put(f, "0 1 2 3 4 5")
CONTROL or E.put("f", "0 1 2 3 e 5")
A.put("f", text("f").replace("0", "0 x"))
C.decides("--keep", B.put(f, "0 b 1 2 3 4 x 5"))
verdict(text("f").split().count("x") == 1)
