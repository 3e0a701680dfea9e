# Input: B's change to f and g is held, as A has changed g. C's change to f and h is built on B's lines in f, and is held in a conflict of its own.
#   C's change is kept. CONTROL=1 keeps B's first.
# Right: a change is in the tree whole or not at all. So the decision takes all of B's change or none, or is refused and says to decide that first.
from story import *

A, B, C, D, E = start()
f, g, h = files(f="1 2", g="1 old 2", h="1")
lower = B.repo.sign(f.write(lines("1 b 2")), g.write(lines("1 b 2")), message="Lower")
upper = C.repo.sign(lower.applied_to(f).write(lines("1 c b 2")), h.write(lines("1 c")), message="Upper")
A.put(g, "1 a 2")
sent = [B.repo.send(lower), C.repo.send(upper)]
scene(all(it.held for it in sent) and len(conflicts()) == 2)
for change in sent[not CONTROL :]:
    [conflict] = [it for it in conflicts() if any(each.op == change.op for each in it.contenders)]
    said = E.run("decide", conflict.id, "--keep", change.op, "--at", admin().latest()).get("error")
verdict(("b" in text("f").split()) == ("b" in text("g").split()), f"said {said!r}")
