"""B's held new file is dropped, held again by an undo, kept, and then moved. B is undone.
Wrong: the file stays with B's line, and the result does not say so. Right: it goes, or the result lists it."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1")
A.put(f, "a")
B.land(f.write("b\n"), ogv.create("g", "b2\n"))
E.undo(C.decide("--drop"))
C.decide("--all")
D.land(read("g").move("h"))
said = E.undo("--author", "B")["said"]
verdict("h" not in tree() or "h:" in said, f"said {said!r}")
