"""A deletes a file, and B's stale edit is held. C keeps the edit, which restores the file. That decision is undone, and then the delete.
Wrong: "nothing is left to undo", and the file stays deleted although its only delete is undone. Right: it comes back."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 2")
delete = A.land(f.delete())
B.put(f, "1 2 b")
E.undo(C.decide("--keep", "B"))
scene("f" not in tree())
said = E.undo(delete)["said"]
verdict("f" in tree(), f"said {said[:200]!r}")
