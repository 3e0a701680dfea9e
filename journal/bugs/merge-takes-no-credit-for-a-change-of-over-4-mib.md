# A merge takes the credit for a change of over 4 MiB

Area: Git

**Found by** reading [the fix for large files](merge-takes-no-credit-for-a-large-file.md). This is still open.

**Cause.** A change that one edit may not hold is written with no credits.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/git/merge-takes-no-credit-for-a-change-of-over-4-mib.py`.

**Cost.** None.
