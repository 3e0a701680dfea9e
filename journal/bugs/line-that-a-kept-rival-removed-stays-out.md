# A line that a kept rival also removed stays out

Area: Undo

Found by a tester of undo. A and B both replaced a line, and both were kept. Undoing A brought the old line back beside B's.

**Cause.** The undo knew nothing of held edits that it was not taking back.

**Fix.** In [the ledger](../ledger-of-votes.md), a held edit that a decision took has a vote.

**Test.** `checks/bugs/tests/undo/line-that-a-kept-rival-removed-stays-out.py`.

**On the way.** The decision is found through the gaps around the target's lines. If later edits have replaced all of those, it is not, and the old
line returns.

**Cost.** None beyond that of [the ledger](../ledger-of-votes.md), and not measured apart from it.
