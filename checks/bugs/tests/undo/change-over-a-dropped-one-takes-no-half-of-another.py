# Of three held changes that build on one another, the second is dropped and the third is kept. Right: neither of the first two is split.
# With CONTROL=1, the second is not dropped, and keeping the third is refused.
from story import *

A, B, C = start("ABC")
f, g, h = files(f="f", g="g", h="h")
A.put(f, "f A")
ops = []
for edits in (
    lambda: (f.append("B1f\n"), g.append("B1g\n")),
    lambda: (g.append("B2g\n"), h.append("B2h\n")),
    lambda: (g.append("B3g\n"), h.append("B3h\n")),
):
    change = B.repo.sign(*edits(), message="Edit")
    ops.append(B.repo.send(change).op)
    f, g, h = (change.applied_to(it) if it.path in ("fg" if len(ops) == 1 else "gh") else it for it in (f, g, h))
of = lambda op: next(it for it in conflicts() if any(each.op == op and not each.in_tree for each in it.contenders))
scene(len(conflicts()) == 3)
if not CONTROL:
    C.decide("--drop", conflict=of(ops[1]))
result = C.run("decide", of(ops[2]).id, "--all", "--at", admin().latest())
words = " ".join(map(text, "fgh")).split()
verdict(("B1f" in words) == ("B1g" in words) and ("B2g" in words) == ("B2h" in words), result.get("error", "decided"))
