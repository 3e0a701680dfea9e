"""B and C each remove `1`, beside A's removal, and B also rewrites `4`. Keeping all of B is undone. B is kept, and then C.
Wrong: B's line goes. Right: it stays, as do the lines "of another edit that has been kept against the same rival" (conflicts.md).
CONTROL=1 leaves the first decision out."""

from story import *

A, B, C, D = start("ABCD")
f, g = files(f="0 1 2 3 4", g="g")
A.put(f, "0 1")
B.put(f, "0 2 3 b")
C.land(f.write(lines("0 2 3 4")), g.write("c\n"))
CONTROL or D.undo(D.decide("--all", conflict=only_conflict("content")))
D.decide("--keep", "B", conflict=only_conflict("content"))
D.decide("--keep", "C")
verdict(text("f") == "0 2 3 b")
