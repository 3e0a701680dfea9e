# A deletion survives a repeated decision

Area: Decisions

Found by a tester's record of clients under faults. Two deciders kept all at once. A kept line was then deleted on top of the decision that lost.
Keeping all, or a merge, closed that conflict with the line still there, and told nobody.

**Cause.** A side's base is from before the held edits under it. The line came with one of those and went with the deletion, so it was in neither the
base nor the side, and nothing removed the winner's copy.

**Fix.** Before sides are merged, such a line goes into the base, if it is a copy or stands in the tree. Keeping all, merges and tools share that. A decision that only repeats the one in the tree is no
contender, so a node puts its lines in the base, as it does those of a settled edit.

**Test.** `checks/bugs/tests/decisions/deletion-survives-a-repeated-decision.py`.

**On the way.** The first fix changed only the client, which never hears of a decision that is quiet. The test still failed. Doing so for every line that a chain adds and removes would make plain chains clash with edits beside them.

**Cost.** None: it is the client's planning.
