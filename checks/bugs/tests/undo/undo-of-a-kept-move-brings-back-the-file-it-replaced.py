# With CONTROL=1, B adds a new file at that path instead of moving one there.
from story import *

A, B, C = start("ABC")
(g,) = files(g="g1 g2")
late = B.repo.sign(ogv.create("n", "b1\n") if CONTROL else g.move("n"), message="Take the path")
A.land(ogv.create("n", "a1\n"))
taken = B.repo.send(late)
scene(taken.held)
C.decide("--keep", taken.op)
said = B.undo(taken.op)["said"]
verdict(tree() == {"g": "g1 g2", "n": "a1@A"}, said)
