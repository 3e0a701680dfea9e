# Needs version 0.1.
# Input: A deletes a line. B undoes that. C, with an older client, takes the undo back. B undoes A's edit again.
# Wrong: "nothing is left to undo", as C's change lists no target and so looks like a deletion of its own.
# Right: the line is back. CONTROL=1 gives C this build.
from story import *

A, B, C = start("ABC", level_0=True)
older = OGV if CONTROL else OGV_0_1
files(f="a b c")
op = A.put("f", "a c")
cli("undo", B.undo(op)["op"], "--key", C.key, binary=older)
scene(text("f") == "a c")
said = B.undo(op)["said"]
verdict(text("f") == "a b c", said)
