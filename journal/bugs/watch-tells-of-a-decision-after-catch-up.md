# A node that catches up tells of the decisions that it missed

Area: Watches and history

Found by a tester of history. A node that got a conflict and its decision together said that its notices were complete, and had none.

**Cause.** It compared the open conflicts before and after, and there were none at either time.

**Fix.** Notices [come from the decisions too](watch-tells-of-a-quick-removal.md), on either track. A watcher's first news from any node is worked out
exactly between two cuts, since that node may have met the packs in another order.

**Test.** `checks/bugs/tests/watches/watch-tells-of-a-decision-after-catch-up.py`.

**Cost.** One exact query for each update of a watch that asks anew each time, in place of two lists. Not measured.
