# An author hears that a decided edit is held again

Area: Watches and history

Found by a tester of watches, before the release. In a cut-off region an edit was held and decided. The heal overturned the decision, and its author went on in the other region. She was never told that it waited again.

**Cause.** That region's view never had the decision in force, so it had made one `held`, which her token had heard. Nothing took back the `decided`.

**Fix.** If a view's notices lack the [last word](watcher-that-changes-region-hears-nothing-twice.md) that a token heard on an operation, all of them are news. If it has none, the client reads the outcome, and tells how that differs. This also ends a hold that only the first view had.
For a token that no longer names the decision, a hold is news if the file shows the edit decided at that cut and waiting now. And an update that has two holds in one conflict keeps the last.

**Test.** `checks/bugs/tests/watches/author-hears-that-a-decided-edit-is-held-again.py`.

**Cost.** One read of the file or the outcome, in those cases alone. [Two cases are left](../no-watch-replays.md#what-it-costs-and-what-is-left).
