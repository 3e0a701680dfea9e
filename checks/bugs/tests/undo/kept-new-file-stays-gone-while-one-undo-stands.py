# Input: B's change to `f`, which also creates `h`, is held and kept. It is undone, and B is then undone too. The first undo is undone. CONTROL=1: the change is not held.
# Wrong: `h` is back. Right: it stays gone.
from story import *

A, B, C = start("ABC")
f, g = files(f="1", g="1")
CONTROL or A.put(f, "a")
change = B.land(f.write(lines("b")), ogv.create("h", lines("b")))
CONTROL or C.decide("--all")
first = C.undo(change)["op"]
scene("h" not in tree())
B.put(g, "1 b")
C.undo("--author", "B")
said = C.undo(first)["said"]
verdict("h" not in tree(), said)
