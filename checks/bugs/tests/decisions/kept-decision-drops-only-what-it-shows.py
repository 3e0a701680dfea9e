"""C's merge by hand drops B's held edit, and a second decision is built on that merge. Stale edits by A push both out of the tree (easiest
at level 0), so B's edit is open again, in a conflict of its own. D keeps the second decision, in the other conflict.
Wrong: B's conflict is closed too, its lines are nowhere, and the result names nothing as dropped. Right: they stay held, or the result names B."""

from story import *

A, B, C, D, E = start(stored="kept-decision-drops-only-what-it-shows")
second = "663f551654d9873a2ff7788f65f44f32885011e4e2dc4ff301918b07caffabd4"
[conflict] = [it for it in conflicts() if any(each.op == second for each in it.contenders)]
scene("b2" in held() and all(each.author != "B" for each in conflict.contenders))
dropped = [
    it["author"] for it in D.run("decide", conflict.id, "--keep", second, "--at", admin().latest())["dropped"]
]
verdict("b2" in held() or "B" in dropped, f"dropped {dropped}")
