# A batch left a new file between two moves

Area: Branches and review

**Found by** a tester of the gate. Submitted in turn, the same branches took it all the way.

**Cause.** The notes of all branches of a batch had one stamp while it was laid, so none led on to another.

**Fix.** Each branch's notes are later than those before it.

**Test.** `branches/batch-leads-a-new-file-through-two-moves.py`.

**Cost.** None.
