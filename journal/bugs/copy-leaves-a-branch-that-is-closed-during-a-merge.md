# A copy leaves a branch that is closed during a merge

Area: Working copies

**Found by** a tester of working copies. `land`, `sync --merge` and `switch` each pointed at the next.

**Cause.** A copy that was merging a conflict could not switch, even if the conflict had gone with its branch.

**Fix.** A switch from a closed branch takes the merged file for an ordinary local change.

**Test.** `checks/bugs/tests/copies/copy-leaves-a-branch-that-is-closed-during-a-merge.py`.

**Cost.** None.
