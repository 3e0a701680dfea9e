"""One change of A's sets a timeout from 10 to 30 in `p`, and from 30 to 60 in `q`. B's stale 20 in `p` is kept.
Wrong: `p` has both 20 and 30, as if 30 had been moved from `q`. Right: it has only 20."""

from story import *

A, B, C = start("ABC")
wrong = []
for number, shape in enumerate(["a timeout={} b", "a sleep({}) b", "a read={0} write={0} b"]):
    p, q = files(**{f"p{number}": shape.format(10), f"q{number}": shape.format(30)})
    A.land(p.write(lines(shape.format(30))), q.write(lines(shape.format(60))))
    C.decide("--keep", B.put(p, shape.format(20)))
    if (text(p.path), text(q.path)) != (shape.format(20), shape.format(60)):
        wrong.append(p.path)
verdict(not wrong, wrong)
