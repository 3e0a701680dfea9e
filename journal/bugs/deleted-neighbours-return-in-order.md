# Deleted neighbours come back in their order

Area: Undo

Found by a tester of undo. Two deletes of neighbouring lines and their two undos gave `1 3 2 4`.

**Cause.** The trace followed only the target's own lines, so it could not know where the line that the first undo restored belonged among them.

**Fix.** An undo also traces the later undos of the file, with their targets. See [the ledger](../ledger-of-votes.md).

**Test.** `checks/bugs/tests/undo/deleted-neighbours-return-in-order.py`, and the random undos in `crates/client/tests/lines/stacked.rs`.

**On the way.** It passed with the first version of the ledger.

**Cost.** None beyond that of [the ledger](../ledger-of-votes.md), and not measured apart from it.
