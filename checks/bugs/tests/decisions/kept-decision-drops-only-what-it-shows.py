# Needs version 0.1.
"""C's merge by hand drops B's held edit, and a second decision is built on that merge. Stale edits by A push both out of the tree (easiest
at level 0), so B's edit is open again, in a conflict of its own. D keeps the second decision, in the other conflict.
Wrong: B's conflict is closed too, its lines are nowhere, and the result names nothing as dropped. Right: they stay held, or the result names B."""

from story import *

A, B, C, D, E = start(level_0=True)
[f] = files(f="1 old 2 3 4 5")
A.put(f, "1 a 2 3 4 5")
stale = read("f")
B.put(f, "1 b 2 3 4 b2 5")
C.merge("1 m 2 3 4 5")
merged = read("f")
D.put(merged, "1 m d 2 3 4 5"), E.put(merged, "1 m e 2 3 4 5")
second = C.decide("--all")
for number in range(7):
    change = A.repo.sign(stale.write(lines(f"1 a{number} 2 3 4 5")), message="Edit")
    A.repo.send(change)
    stale = change.applied_to(stale)
[conflict] = [it for it in conflicts() if any(each.op == second for each in it.contenders)]
scene("b2" in held() and all(each.author != "B" for each in conflict.contenders))
dropped = [
    it["author"] for it in D.run("decide", conflict.id, "--keep", second, "--at", admin().latest())["dropped"]
]
verdict("b2" in held() or "B" in dropped, f"dropped {dropped}")
