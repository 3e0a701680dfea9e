# Input: A and B replace line 2. B's held edit is dropped, the drop is undone, and B's side is kept. B's edit is undone. CONTROL=1: no drop first.
# Happens: the file is `1 3`, and the result lists nothing as left. Right: `1 a 3`, as before B's side was kept.
from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 3")
A.put(f, "1 a 3")
op = B.put(f, "1 b 3")
if not CONTROL:
    C.undo(C.decide("--drop"))
[side] = [it for it in only_conflict().contenders if not it.in_tree]
C.decide("--keep", side.op)
scene(text("f") == "1 b 3")
said = C.undo(op)["said"]
verdict(text("f") == "1 a 3", said)
