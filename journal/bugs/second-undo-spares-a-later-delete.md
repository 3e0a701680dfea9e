# A second undo spares a later delete

Area: Undo

Found by a tester of undo. A's delete was undone, B deleted the line on purpose, and a second undo of A brought it back.

**Cause.** The undo restored whatever its target had removed, whoever had removed it last.

**Fix.** In [the ledger](../ledger-of-votes.md), B's vote is the last that counts. The result says that the line stays out.

**Test.** `checks/bugs/tests/undo/second-undo-spares-a-later-delete.py`, and the random undos in `crates/client/tests/lines/stacked.rs`.

**On the way.** The test `two_undos_do_not_restore_one_line_in_two_places` relied on this very fault for one of its two rivals. That rival now takes
back both removals, and the test also requires that undoing the first alone does nothing.

**Cost.** None beyond that of [the ledger](../ledger-of-votes.md), and not measured apart from it.
