# A second signed change joins a stranger's branch

Area: Branches and review

**Found by** reading [the fix for programs](program-joins-no-strangers-branch.md).

**Cause.** A node goes by a work's number, which is high enough in the second change. Only the client that signed it knows which branch it was for.

**Fix.** A work whose session has counted past unsent work ends its nonce with the branch's next number as it was seen. A node goes by that, both for this and to tell which work is newer. Naming the branch's start as a parent would have cost every work 40 bytes.

**Test.** `checks/bugs/tests/branches/second-signed-change-joins-no-strangers-branch.py`.

**Cost.** None.
