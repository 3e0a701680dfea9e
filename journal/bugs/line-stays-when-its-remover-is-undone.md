# A line stays when both its remover and the decision that restored it are undone

Area: Undo

Found by the account of lines. A removed a line and a merge brought it back. A was undone, someone wrote beside the line, and the merge was undone.
The line went.

**Cause.** The first undo left only a mark on the gaps beside the line, which the next edit there wiped out.

**Fix.** The undo lists its target, so [the ledger](../ledger-of-votes.md) knows that the removal is void.

**Test.** `checks/bugs/tests/undo/line-stays-when-its-remover-is-undone.py`.

**On the way.** It passed with the first version of the ledger.

**Cost.** None beyond that of [the ledger](../ledger-of-votes.md), and not measured apart from it.
