"""B's held change makes a file a link. It is kept, that keep is undone, and what waits again is dropped.
A stale redo is held. A fresh one lands, and the stale one is dropped.
Wrong: the link has a newline after its target. Right: it is as B made it. CONTROL=1: there is no stale redo."""

from story import *

A, B, C = start("ABC")
f, g = files(f="0 1 2", g="1 2")
A.put(f, "0 a 2")
B.land(f.write(lines("0 2")), g.write("target"), g.chmod("symlink"))
undo = C.undo(C.decide("--keep", "B"))["op"]
stale = C.draft(undo={"op": undo})
C.decide("--keep", "A")
A.put("f", "0 c a 2")
CONTROL or C.post(stale)
C.undo(undo)
CONTROL or C.decide("--drop")
verdict((read("g").text, read("g").mode) == ("target", "symlink"), repr(read("g").text), read("g").mode)
