"""A moves a line within its file, and D moves it on to another file. B's stale edit beside its first place is kept.
Wrong: both files have the line, and nothing says so. Right: one has it, or the keep is refused. CONTROL=1: D moves nothing."""

from story import *

A, B, C, D = start("ABCD")
f, g = files(f="1 2 3 4 moved", g="5 6")
A.put(f, "1 moved 2 3 4")
CONTROL or D.land(read("f").write(lines("1 2 3 4")), g.write(lines("5 moved 6")))
C.decides("--keep", B.put(f, "1 2 3 4 moved b"))
verdict((text("f") + text("g")).count("moved") == 1)
