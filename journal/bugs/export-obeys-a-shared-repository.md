# An export obeys a shared repository

Area: Git

**Found by** a tester of assumptions about other programs. Packs had the wrong readers.

**Cause.** Only the umask was applied.

**Fix.** Every file and directory that an export makes goes through `Sharing`, which applies `core.sharedRepository`.

**Test.** `checks/bugs/tests/git/export-obeys-a-shared-repository.py`.

**Cost.** None that was measured.
