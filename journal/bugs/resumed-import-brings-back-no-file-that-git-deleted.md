# A resumed import brings back no file that Git deleted

Area: Git

**Found by** a tester of the fixes for Git. An import ended during a visit that had revived a deleted file. The next run left it in the tree, in a conflict.

**Cause.** The visit was undone like the half of a merge, and the node held the delete in that undo.

**Fix.** A visit is no longer undone. The next run [makes the return](resumed-import-loses-no-file-after-visits-to-two-tags.md), which only deletes such a file.

**Test.** `checks/bugs/tests/git/resumed-import-brings-back-no-file-that-git-deleted.py`.

**Cost.** None.
