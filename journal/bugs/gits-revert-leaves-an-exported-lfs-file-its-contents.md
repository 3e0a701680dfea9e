# Git's revert leaves an exported LFS file its contents

Area: Git

**Found by** a tester of the fixes for Git. After Git's change and its revert, a table was its own pointer. If people had changed it, a conflict outlived the revert.

**Cause.** A regression of [the fix that took Git's new pointer](gits-change-of-an-exported-lfs-file-is-no-clash.md). Nothing turned the old pointer back into contents.

**Fix.** That fix is undone.

**Test.** `checks/bugs/tests/git/gits-revert-leaves-an-exported-lfs-file-its-contents.py`.

**Cost.** Git's change of an exported LFS file is held again.
