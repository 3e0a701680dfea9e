# A land after a merge joins no stranger's branch

Area: Working copies

**Found by** a reader of users' reports. A copy stayed on its merged branch, and its next land went to another's new branch of that name.

**Cause.** A copy keeps only the name.

**Fix.** A land or a sync is refused if the branch was started after all that the copy has seen, and has no work of its key. A switch joins it. [Programs](program-joins-no-strangers-branch.md) came later.

**Test.** `checks/bugs/tests/branches/land-after-a-merge-joins-no-strangers-branch.py`.

**Cost.** One more read for a land or a sync on a branch.
