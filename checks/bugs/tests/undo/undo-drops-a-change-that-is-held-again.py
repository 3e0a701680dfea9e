# Input: B's change to f and g is held. It is dropped, and the drop is undone. B's work is undone by author. CONTROL=1: no drop and undo first.
# Happens: "nothing is left to undo", and the change is still held, under B's name. Right: it is dropped, as an edit of one file is.
from story import *

A, B, C = start("ABC")
f, g = files(f="1 2 3", g="4 5")
A.put(f, "a 2 3")
B.land(f.write(lines("b 2 3")), g.write(lines("4 b")))
if not CONTROL:
    C.undo(C.decide("--drop"))
scene(held() == ["b", "b"])
said = C.undo("--author", "B")["said"]
verdict(not conflicts(), said.strip())
