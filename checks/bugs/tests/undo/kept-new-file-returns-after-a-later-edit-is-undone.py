# Input: B's change to `f`, which also creates `h`, is held and kept. A adds a line to `h`. The change is undone, and then A's edit. The first undo is undone. CONTROL=1: the change is not held.
# Wrong: `h` stays deleted, as the result says. Right: it has B's line.
from story import *

A, B, C = start("ABC")
[f] = files(f="1")
CONTROL or A.put(f, "a")
change = B.land(f.write(lines("b")), ogv.create("h", lines("b")))
CONTROL or C.decide("--all")
addition = A.put("h", "b a")
first = C.undo(change)["op"]
scene(text("h") == "a")
C.undo(addition)
said = C.undo(first)["said"]
verdict(tree().get("h") == "b@B", said)
