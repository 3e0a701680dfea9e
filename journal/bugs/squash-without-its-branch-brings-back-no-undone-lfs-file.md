# A squash without its branch brings back no undone LFS file

Area: Git

**Found by** a tester of the fixes for Git. An image became a pointer to its undone version, with no clash.

**Cause.** A regression of [the fix that took Git's new pointer](gits-change-of-an-exported-lfs-file-is-no-clash.md). The search for repeated work compares a pointer with real contents, and so finds none.

**Fix.** That fix is undone. Matching pointers in that search would have left its trouble with reverts.

**Test.** `checks/bugs/tests/git/squash-without-its-branch-brings-back-no-undone-lfs-file.py`.

**Cost.** Git's change of an exported LFS file is held again.
