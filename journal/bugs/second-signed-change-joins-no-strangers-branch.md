# A second signed change joins a stranger's branch

Area: Branches and review

**Found by** reading [the fix for programs](program-joins-no-strangers-branch.md). This is still open.

**Cause.** A node goes by a work's number, which is high enough in the second change. Only the client that signed it knows which branch it was for.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/branches/second-signed-change-joins-no-strangers-branch.py`.

**Cost.** None.
