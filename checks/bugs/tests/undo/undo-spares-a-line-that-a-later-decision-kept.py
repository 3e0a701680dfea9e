# Input: B has two held edits in two conflicts, the second built on the first. C merges the second by hand, with the first's line b2 as its side shows it.
# D then keeps all of the first one's conflict. C undoes the merge. CONTROL=1: the merge leaves b2 out.
# Wrong: b2 goes, and so does the line that it replaced. Right: b2 stays, as "another decision wants it" (conflicts.md).
from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2 3")
A.put(f, "1 2 a3")
A.put("f", "a1 2 a3")
ops = []
for words in ("1 b2 3", "b1 b2 3"):
    change = B.repo.sign(f.write(lines(words)), message="Edit")
    f = change.applied_to(f)
    ops.append(B.repo.send(change).op)
of = lambda op: next((it for it in conflicts() if any(each.op == op for each in it.contenders)), None)
scene(len(conflicts()) == 2)
merge = C.merge("b1 a1 2 a3" if CONTROL else "b1 b2 a1 2 a3", of(ops[1]))
if of(ops[0]):
    D.decide("--all", conflict=of(ops[0]))
    scene(text("f").split().count("b2") == 1)
elif not CONTROL:
    verdict(True, "the merge has settled both edits")
said = C.undo(merge)["said"]
waits = [side for it in conflicts() for each in it.contenders for side in each.sides if not each.in_tree]
verdict("b2" in text("f") or any("b2" in it.text and "b2" not in it.base for it in waits), said)
