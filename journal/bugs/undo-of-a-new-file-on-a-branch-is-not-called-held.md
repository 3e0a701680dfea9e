# The undo of a new file on a branch was called held

Area: Branches and review

**Found by** a tester of branches. The result named a conflict that did not exist.

**Cause.** Every edit of a file that no longer existed counted as stuck, even the undo's own, which changes nothing.

**Fix.** Such edits are left out, as they are when a branch is laid.

**Test.** `checks/bugs/tests/branches/undo-of-a-new-file-on-a-branch-is-not-called-held.py`

**Cost.** None.
