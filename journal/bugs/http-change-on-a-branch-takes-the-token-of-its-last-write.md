# An HTTP change on a branch refuses the token of its last write

Area: Branches and review

**Found by** a tester of the clients' fixes. My check of where a change was read had caused it.

**Cause.** Only reads of files named their branch in the token.

**Fix.** So does a write that gives `branch`.

**Test.** `checks/bugs/tests/branches/http-change-on-a-branch-takes-the-token-of-its-last-write.py`.

**Cost.** None.
