"""B has two held edits in two conflicts. C merges the second by hand, with the first's line `b2`, which replaces `2`.
D keeps all of the first. 300 lines are then appended, one by one, and C undoes the merge.
Wrong: the file has neither `b2` nor `2`, no held side adds either, and the undo lists nothing as left.
Right: `b2` stays, as "another decision wants it" (conflicts.md), or the undo is refused. CONTROL=1: 30 lines are appended."""

# Known issue: UNWRITTEN undo-spares-a-line-kept-300-edits-ago [lost work]

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2 3 4 5")
A.put(f, "1 2 a3 4 5")
A.put("f", "a1 2 a3 4 5")
ops = []
for words in ("1 b2 3 4 5", "b1 b2 3 4 5"):
    change = B.repo.sign(f.write(lines(words)), message="Edit")
    f = change.applied_to(f)
    ops.append(B.repo.send(change).op)
of = lambda op: next(it for it in conflicts() if any(each.op == op for each in it.contenders))
merge = C.merge("b1 b2 a1 2 a3 4 5", of(ops[1]))
D.decide("--all", conflict=of(ops[0]))
scene(text("f") == "b1 b2 a1 a3 4 5")
for n in range(30 if CONTROL else 300):
    D.land(read("f").append(f"z{n}\n"))
said = C.undo(merge)["said"]
waits = [side for it in conflicts() for each in it.contenders for side in each.sides if not each.in_tree]
got = [word for word in text("f").split() if word[0] != "z"]
is_held = any("b2" in it.text and "b2" not in it.base for it in waits)
lab.verdict("b2" in got or is_held, got, f"said {said!r}, held {[(it.base, it.text) for it in waits]}")
