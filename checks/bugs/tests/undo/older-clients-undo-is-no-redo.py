# Needs version 0.1.
# Input: A adds x. B deletes y and x. That is undone. An older client undoes A's edit. B's work is undone by author. CONTROL=1 gives D this build.
# Happens: x is back, with no remark. Right: x stays out, as A's edit is undone.
from story import *

A, B, C, D = start("ABCD", level_0=True)
older = OGV if CONTROL else OGV_0_1
files(f="1 y 2")
op = A.put("f", "1 y x 2")
C.undo(B.put("f", "1 2"))
cli("undo", op, "--key", D.key, binary=older)
scene(text("f") == "1 y 2")
said = C.undo("--author", "B")["said"]
verdict(text("f") == "1 y 2", said)
