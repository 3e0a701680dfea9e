# A mirror loses the authors of a moved file in a rush

Area: Git

**Found by** reading [the fix for a rush](mirror-keeps-line-authors-after-a-restart.md). This is still open.

**Cause.** The authors' commits leave out a shared file that has moved, so the rush's last commit gets its lines.

**Fix.** None was tried. The test passes on a machine that is too slow to make a rush.

**Test.** `checks/bugs/tests/git/mirror-keeps-the-authors-of-a-moved-file-in-a-rush.py`.

**Cost.** None.
