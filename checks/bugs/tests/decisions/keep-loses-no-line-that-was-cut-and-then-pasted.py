"""A cuts a line in one edit, and pastes it elsewhere in the next. B's stale insertion at that place is kept.
Wrong: the line is nowhere. Right: it is there once, or the keep is refused. CONTROL=1: A moves it in one edit."""

from story import *

A, B, C = start("ABC")
[f] = files(f="0 1 2 3 4 moved 5")
CONTROL or A.put(f, "0 1 2 3 4 5")
A.put("f", "0 moved 1 2 3 4 5")
C.decides("--keep", B.put(f, "0 b 1 2 3 4 moved 5"))
verdict(text("f").count("moved") == 1)
