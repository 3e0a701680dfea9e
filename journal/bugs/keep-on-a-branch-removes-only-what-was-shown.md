# A keep on a branch deletes a file that its conflict did not name

Area: Branches and review

**Found by** a tester of the fix for [half a change on a branch](change-on-a-branch-lands-whole.md), before any release had it. To keep the side that was in the tree deleted a new file of the held change.

**Cause.** Such a keep is a drop, which gave up the rest of the change. The list of conflicts knew nothing of that rest.

**Fix.** That fix is undone, so a decision on a branch is about one file.

**Test.** `checks/bugs/tests/branches/keep-on-a-branch-removes-only-what-was-shown.py`.

**Cost.** The older bug is open again.
