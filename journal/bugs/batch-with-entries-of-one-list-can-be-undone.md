# A batch with entries of one list could not be undone on a branch

Area: Branches and review

**Found by** a tester of the gate. Its pick shuffled the entries.

**Cause.** The parts were applied in any order that fits, and entries always fit.

**Fix.** They are applied in the order of the merge.

**Test.** `branches/batch-with-entries-of-one-list-can-be-undone.py`.

**Cost.** None.
