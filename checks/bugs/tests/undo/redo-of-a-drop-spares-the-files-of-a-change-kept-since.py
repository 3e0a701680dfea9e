"""Input: B's held change edits a file and adds two, one at a taken path. C drops it, D undoes that, and E keeps it. Then D's undo is undone.
Right: the change stays whole, as E's decision stands.
"""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 old 2")
new = ogv.create("taken", "b\n"), ogv.create("empty", "")
late = B.repo.sign(f.write(lines("1 b 2")), *new, message="Add")
A.put(f, "1 a 2"), A.land(ogv.create("taken", "a\n"))
scene(B.repo.send(late).held)
undo = D.undo(C.decide("--drop"))["op"]
E.decide("--keep", "B")
kept = tree()
said = C.undo(undo)["said"]
is_whole = tree() == kept
D.put("taken", "b d")
C.undo("--author", "D")
verdict(is_whole and tree() == kept, said)
