"""A removes lines 1 and 4, and B's removal of 2 is held. That is kept, and the keep is undone. C rewrites 2 and 3, and A is undone.
Then B's edit is kept again.
Wrong: line 4 goes, though only A had removed it. Right: it stays. CONTROL=1 leaves out the first keep and its undo."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="0 1 2 3 4")
rival = A.put(f, "0 2 3")
B.put(f, "0 1 3 4")
CONTROL or D.undo(D.decide("--keep", "B"))
C.put("f", "0 c")
D.undo(rival)
scene(text("f") == "0 1 c 4")
result = D.run("decide", only_conflict().id, "--keep", "B", "--at", admin().latest())
verdict("4" in text("f").split(), result.get("removed") or result.get("error"))
