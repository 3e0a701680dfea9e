# A line stays for a second decision that wants it

Area: Undo

Found by the account of lines. Two decisions each took a held edit with the same line. Undoing the first removed it.

**Cause.** The second decision had nothing to put in, so nothing showed that it wanted the line.

**Fix.** In [the ledger](../ledger-of-votes.md), a held edit that a decision took has a vote. The undo also traces the edits that last worked beside the
line, and what those settled.

**Test.** `checks/bugs/tests/undo/line-stays-for-a-second-decision.py`.

**On the way.** It passed with the first version of the ledger.

**Cost.** None beyond that of [the ledger](../ledger-of-votes.md), and not measured apart from it.
