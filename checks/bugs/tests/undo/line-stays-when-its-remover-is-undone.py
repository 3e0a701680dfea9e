"""A removes `old`, and a merge by hand brings it back. A is undone, D adds a line beside it, and the merge is undone.
Wrong: `old` leaves the tree. Right: it stays, as the only edit that removed it has been undone."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 old 2")
remover = A.put(f, "1 2")
B.put(f, "1 b old 2")
merge = C.merge("1 b old 2")
E.undo(remover)
D.put("f", "1 b old d 2")
said = E.undo(merge)["said"]
verdict("old" in text("f").split(), f"said {said!r}")
