"""A moves a line to another file, in place of one there, and writes a new one where it was. B's stale edit of the replaced line is kept.
Wrong: neither file has the moved line. Right: one has it, or the keep is refused. CONTROL=1: A writes nothing where it was."""

from story import *

A, B, C = start("ABC")
f, g = files(f="0 old 1", g="5 moved 6")
A.land(f.write(lines("0 moved 1")), g.write(lines("5 6" if CONTROL else "5 new 6")))
C.decides("--keep", B.put(f, "0 b 1"))
verdict((text("f") + text("g")).count("moved") == 1)
