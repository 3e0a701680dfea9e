# A second undo spares a later decision

Area: Undo

Found by a tester of undo. A decision was undone and made again by someone else. A second undo of the first reverted the second, and opened the
conflict again.

**Cause.** Nothing recorded that the first decision had been taken back.

**Fix.** In [the ledger](../ledger-of-votes.md), the second decision's votes are the last. What stands undone opens no conflict again.

**Test.** `checks/bugs/tests/undo/second-undo-spares-a-later-decision.py`.

**On the way.** At first a second undo never opened anything. The account of lines then lost a held line: an undo by author dropped the copy that the
first undo held, and did not replace it. It now does.

**Cost.** None beyond that of [the ledger](../ledger-of-votes.md), and not measured apart from it.
