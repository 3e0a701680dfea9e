# A resumed import brings back no file that Git deleted

Area: Git

**Found by** a tester of the fixes for Git. An import ended during a visit that had revived a deleted file. The next run left it in the tree, in a conflict.

**Cause.** Likely, by reading: the delete in the undo of `take_back` is held.

**Fix.** None: the bug is open, and no fix has been tried, for lack of time. Release 0.4.0 fails the script too. It reports the false clash, but has the right tree, so the wrong tree is newer.

**Test.** `checks/bugs/tests/git/resumed-import-brings-back-no-file-that-git-deleted.py`.

**Cost.** None.
