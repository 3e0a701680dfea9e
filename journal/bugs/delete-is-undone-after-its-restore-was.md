# A delete can be undone after its restore was

Area: Undo

Found by a tester of undo. A decision restored a deleted file and was undone. The delete itself could then not be undone.

**Cause.** The undo's own delete counted as somebody's later work.

**Fix.** An earlier undo and the name edits that it took back are passed over together.

**Test.** `checks/bugs/tests/undo/delete-is-undone-after-its-restore-was.py`.

**On the way.** It passed with the first version of the ledger.

**Cost.** None beyond that of [the ledger](../ledger-of-votes.md), and not measured apart from it.
