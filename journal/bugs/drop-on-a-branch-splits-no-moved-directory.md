# A drop on a branch splits a moved directory

Area: Branches and review

**Found by** a tester of the fix for [half a change on a branch](change-on-a-branch-lands-whole.md), before any release had it. A change moved a directory, and was held in another file. Its drop took the move back, and left a file that had been added since alone under the new name. The result did not say so.

**Cause.** The drop gave up the move and its note with the rest of the change. Unlike an undo, it did not take added files along.

**Fix.** That fix is undone, so a decision on a branch is about one file.

**Test.** `checks/bugs/tests/branches/drop-on-a-branch-splits-no-moved-directory.py`.

**Cost.** The older bug is open again.
