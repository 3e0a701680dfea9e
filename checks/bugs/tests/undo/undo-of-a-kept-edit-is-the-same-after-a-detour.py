"""A removes `2`. B and C each remove `1` beside it, and are held. B's is kept, which brings `2` back. That keep is undone and redone.
C's is kept too, and then B's edit is undone.
Wrong: `2` stays. Right: it goes, as it does if the keep is left alone. CONTROL=1 leaves it alone."""

from story import *

A, B, C, D = start("ABCD")
f, g = files(f="0 1 2 3 4", g="g")
A.put(f, "0 1 3 4")
b = B.put(f, "0 2 3 4")
C.land(f.write(lines("0 2 3 4")), g.write("c\n"))
keep = D.decide("--keep", b, conflict=only_conflict("content"))
CONTROL or D.undo(D.undo(keep)["op"])
D.decide("--keep", "C")
said = D.undo(b, ".")["said"]
verdict(text("f") == "0 3 4", said)
