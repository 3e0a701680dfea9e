"""A moves a line to another file. B's stale edit of the line above it is kept.
Wrong: both files have the line, and nothing says so. Right: one has it, or the keep is refused. CONTROL=1: A moves it within the file."""

from story import *

A, B, C = start("ABC")
f, g = files(f="0 old moved 1 2 3 4", g="5 6")
if CONTROL:
    A.put(f, "0 old 1 2 3 moved 4")
else:
    A.land(f.write(lines("0 old 1 2 3 4")), g.write(lines("5 moved 6")))
C.decides("--keep", B.put(f, "0 b moved 1 2 3 4"))
verdict((text("f") + text("g")).count("moved") == 1)
