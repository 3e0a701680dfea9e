# Input: A deletes f, and B's edit of it is kept. That is undone, the undo is undone, and the decision is undone again. CONTROL=1 undoes it once.
# Happens: `held` is true, and there is a second conflict, whose two sides are both the undoer's. Right: as after the first undo.
from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 3")
A.land(f.delete())
decision = C.decide("--keep", B.put(f, "b 2 3"))
result = C.undo(decision)
if not CONTROL:
    C.undo(result["op"])
    scene(text("f") == "b 2 3" and not conflicts())
    result = C.undo(decision)
verdict(result["held"] is False and len(conflicts()) == 1, f"held={result['held']}")
