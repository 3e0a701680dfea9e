# Input: A rewrites a line. B deletes it and C rewrites it, and both are held. D keeps C's.
# Wrong: B's `wait` gives `held: False`, as if the deletion were in the tree.
# Right: B's change was dropped, so `held` is true. CONTROL=1 has B rewrite the line too.
from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2 3")
A.put(f, "1 a 3")
b = B.repo.land(f.write(lines("1 b 3" if CONTROL else "1 3")), message="Edit")
c = C.put(f, "1 c 3")
D.decide("--keep", c)
scene(b.held and text("f") == "1 c 3" and not conflicts())
B.repo.latest()
outcome = B.repo.wait(b, timeout=20)
verdict(outcome.held, f"held={outcome.held}")
