# Input: A and B delete the same line, and the same file. B's changes are held, and C decides with `--keep` B's.
# Wrong: B's `wait` gives `held: True`, "a decision dropped it".
# Right: B's was kept and the tree is what B asked for, so `held` is false. CONTROL=1 has A rewrite the line instead.
from story import *

A, B, C = start("ABC")
got = []
for f, wish in zip(files(f="1 2 3", g="1 2 3"), (lambda it: it.write(lines("1 3")), lambda it: it.delete())):
    A.land(f.write(lines("1 a 3")) if CONTROL else wish(f))
    b = B.repo.land(wish(f), message="Edit")
    scene(b.held)
    C.decide("--keep", b.op)
    B.repo.latest()
    outcome = B.repo.wait(b, timeout=20)
    got.append((outcome.held, outcome.files[0].reason))
scene(tree() == {"f": "1 3"})
verdict(not any(held for held, _ in got), got)
