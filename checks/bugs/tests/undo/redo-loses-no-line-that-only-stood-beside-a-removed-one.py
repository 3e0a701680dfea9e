"""A moves `x` down, and in another edit removes `y` beside it. All of A's work is undone, B removes `y` too, and the undo is undone.
Wrong: `x` leaves its first place and does not come to its second. Right: the file is as A left it. CONTROL=1: B leaves `y` alone."""

from story import *

A, B, C = start("ABC")
files(f="1 x 2 3 4 y 5")
A.put("f", "1 2 3 4 x y 5")
A.put("f", "1 2 3 4 x 5")
undo = C.undo("--author", "A")["op"]
CONTROL or B.put("f", "1 x 2 3 4 5")
said = C.undo(undo)["said"]
verdict(text("f") == "1 2 3 4 x 5", said)
