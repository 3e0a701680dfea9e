# The repeat of a landed edit is not too large

Area: Crashes and limits

Found by a tester of the bounds on memory, before their release. An edit that brought its file near the limit landed, and its repeat was refused for good.

**Cause.** Admission added the edit to a file that had it already, and `too_large` was not among the refusals after which a node looks for a saved copy.

**Fix.** It is now, at the node and where a client weighs the answers to its copies.

**Test.** [`repeat-of-a-landed-edit-is-not-too-large.py`](../../checks/bugs/tests/limits/repeat-of-a-landed-edit-is-not-too-large.py).

**Cost.** Such a refusal takes a look for the latest packs.
