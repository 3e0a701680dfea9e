# Undoing the newest edit first keeps the order of lines

Area: Undo

Found by a tester of undo. Three edits in a row were undone from the last. Two lines swapped places.

**Cause.** The trace dropped a removed neighbour that it did not follow. When that came back, nothing placed the other line beside it.

**Fix.** An undo also traces the later undos of the file, with their targets. See [the ledger](../ledger-of-votes.md).

**Test.** `checks/bugs/tests/undo/newest-first-keeps-the-order.py`, and the random undos in `crates/client/tests/lines/stacked.rs`.

**On the way.** It passed with the first version of the ledger.

**Cost.** None beyond that of [the ledger](../ledger-of-votes.md), and not measured apart from it.
