# Input: B's change edits `a` and `g`, and moves `f` to `new`. It is held, as A has moved `g` to `new`, and has edited `f`. C decides it with `--all`. No race. CONTROL=1: A moves `g` elsewhere.
# Happens: `a` is edited, and `f`, with A's landed line, is at no path. Right: the decision is refused, or all of the change is in the tree.
from story import *

A, B, C = start("ABC")
a, f, g = files(a="1 2 3", f="f", g="g")
change = B.repo.sign(a.write(lines("1 b 3")), f.move("new"), g.append("b\n"), message="Edit")
A.land(g.move("elsewhere" if CONTROL else "new"), f.write(lines("f a")), a.write(lines("1 a 3")))
scene(B.repo.send(change).held)
result = C.run("decide", only_conflict().id, "--all", "--at", admin().latest())
verdict(any("a@A" in words and "f" in words for words in tree().values()), result.get("error") or result["held"])
