"""A writes a line, which is undone. B's stale move of it is held, and is kept. Then A is undone again.
Wrong: the line stays, and the refusal does not quote it. Right: it is gone, or is quoted. CONTROL=1: the move lands before the first undo."""

from story import *

A, B, C = start("ABC")
files(f="1 2 3 4")
A.put("f", "1 2 3 4 x")
f = read("f")
CONTROL and B.put(f, "1 x 2 3 4")
said = C.undo("--author", "A")["said"]
if not CONTROL:
    C.decide("--keep", B.put(f, "1 x 2 3 4"))
    said = C.undo("--author", "A")["said"]
verdict("x" not in text("f") or '"x"' in said.replace("\\", ""), said)
