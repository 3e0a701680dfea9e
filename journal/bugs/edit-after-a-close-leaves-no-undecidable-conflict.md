# A conflict in a file that a branch lacks could not be decided

Area: Branches and review

**Found by** a tester who edited a closed branch's new file, and started the branch again.

**Cause.** Signing wanted a view of each file, even for a decision that only gives edits up.

**Fix.** Such a decision needs no view.

**Test.** `checks/bugs/tests/branches/edit-after-a-close-leaves-no-undecidable-conflict.py`

**Cost.** None.
