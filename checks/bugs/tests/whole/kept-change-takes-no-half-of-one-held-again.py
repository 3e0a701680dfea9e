# Input: B's change to f and g is held. C's change to f and h is built on it. B's is dropped, and the drop is undone. C's is kept. CONTROL=1: no drop and undo.
# Wrong: f has B's line, g lacks it, and B's change is still held. Right: all of B's change or none.
from story import *

A, B, C, E = start("ABCE")
f, g, h = files(f="1 2", g="1 old 2", h="1")
lower = B.repo.sign(f.write(lines("1 b 2")), g.write(lines("1 b 2")), message="Lower")
upper = C.repo.sign(lower.applied_to(f).write(lines("1 c b 2")), h.write(lines("1 c")), message="Upper")
A.put(g, "1 a 2")
scene(B.repo.send(lower).held and C.repo.send(upper).held)
of = lambda change: next(it for it in conflicts() if any(each.op == change.op for each in it.contenders))
if not CONTROL:
    E.undo(E.decide("--drop", conflict=of(lower)))
scene(len(conflicts()) == 2)
said = E.run("decide", of(upper).id, "--keep", upper.op, "--at", admin().latest()).get("error")
verdict(("b" in text("f").split()) == ("b" in text("g").split()), f"said {said!r}")
