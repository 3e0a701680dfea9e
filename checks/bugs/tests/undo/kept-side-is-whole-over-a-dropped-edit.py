# Input: B's edit of two places is held, with two more that each rewrite its first. The second is undone, and the third is kept. CONTROL=1: no undo.
# Wrong: the file has only some of that side's lines. Right: it has all that the side showed.
from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 3 4 5")
A.put(f, "a 2 3 4 a5")
ops = []
for words in ("b0 2 3 4 b5", "b1 2 3 4 b5", "b2 2 3 4 b5"):
    change = B.repo.sign(f.write(lines(words)), message="Edit")
    f = change.applied_to(f)
    ops.append(B.repo.send(change).op)
if not CONTROL:
    C.undo(ops[1])
[(conflict, side)] = [(it, each) for it in conflicts() for each in it.contenders if each.op == ops[2]]
shown = [word for it in side.sides for word in it.text.split()]
C.decide("--keep", side.op, conflict=conflict)
verdict(set(shown) <= set(text("f").split()), shown)
