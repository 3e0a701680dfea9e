# With CONTROL=1, the two are undone one after the other.
from story import *

A, B, C = start("ABC")
(f,) = files(f="f1 f2")
first, second = (ogv.connect(key=who.key, labels={"run": "7"}) for who in (A, B))
late = second.sign(ogv.create("n", "b1\n"), message="Add")
moved = first.land(f.move("n"), message="Move")
added = second.send(late)
scene(added.held)
C.decide("--keep", added.op)
said = [C.undo(*what)["said"] for what in ([[added.op], [moved.op]] if CONTROL else [["--label", "run=7"]])]
verdict(tree() == {"f": "f1 f2"}, said)
