# With CONTROL=1, it is kept only once.
from story import *

A, B, C = start("ABC")
late = B.repo.sign(ogv.create("n", "b1\n"), message="Add")
A.land(ogv.create("n", "a1\n"))
added = B.repo.send(late)
keep = lambda: C.decide("--keep", next(it.op for it in only_conflict().contenders if not it.in_tree))
if not CONTROL:
    C.undo(keep())
keep()
scene(tree() == {"n": "b1@B"})
said = B.undo(added.op)["said"]
verdict(tree() == {"n": "a1@A"}, said)
