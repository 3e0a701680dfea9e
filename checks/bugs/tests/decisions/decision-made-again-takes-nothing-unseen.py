"""B's change to `f` and `g` is held over `f`. D lists the conflict. B then sends a second edit, built on the first, which is held with it.
C adds a line next to the contested one, so that D's decision has to be made again. D keeps B's change, as it was listed.
Wrong: the decision also takes the second edit, which D never saw, and closes its conflict.
Right: a contender that came later stays open, or nothing is saved. CONTROL=1 leaves out C's line."""

from story import *

A, B, C, D, E = start()
f, g = files(f="1 2 3", g="x y z")
B.repo.latest()
first = B.repo.sign(f.write(lines("1 b 3")), g.write(lines("x shown z")), message="First")
second = B.repo.sign(first.applied_to(g).write(lines("x unseen z")), message="Second")
A.put(f, "1 a 3")
scene(B.repo.send(first).held)
D.repo.latest()
conflict = D.repo.conflict(only_conflict().id)
scene(B.repo.send(second).held)
if not os.environ.get("CONTROL"):
    C.put("f", "1 a c 3")
decided = D.repo.decide(conflict, keep="B")
verdict("unseen" in held() and "unseen" not in text("g"), f"saved: {decided.saved},")
