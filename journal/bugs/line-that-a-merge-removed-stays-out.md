# What a merge removed by itself stays out

Area: Undo

Found by a tester of undo. A merge by hand kept two sides and removed an unrelated line. Undoing the held side brought that line back.

**Cause.** A decision that had only taken undone edits was taken back whole.

**Fix.** In [the ledger](../ledger-of-votes.md), each hunk of a decision is judged alone. It goes with a held edit only if it carried out one of that
edit's hunks, or cleared the place of one.

**Test.** `checks/bugs/tests/undo/line-that-a-merge-removed-stays-out.py`.

**On the way.** A removal that touches the kept lines is in the same hunk, and cannot be told from a replacement.

**Cost.** None beyond that of [the ledger](../ledger-of-votes.md), and not measured apart from it.
