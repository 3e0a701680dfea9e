# Input: B's held change edits `f` and adds `g`, whose path is taken. C keeps all and undoes that. B undoes the change. C undoes the undo.
# Right: both files have B's line, or neither has.
from story import *

A, B, C = start("ABC")
[f] = files(f="1 old 2")
late = B.repo.sign(f.write(lines("1 b 2")), ogv.create("g", "b\n"), message="Add")
A.put(f, "1 a 2"), A.land(ogv.create("g", "a\n"))
change = B.repo.send(late)
scene(change.held)
undo = C.undo(C.decide("--all"))["op"]
scene(not B.undo(change.op)["said"])
said = C.undo(undo)["said"]
verdict(("b" in text("f")) == ("b" in text("g")), said)
