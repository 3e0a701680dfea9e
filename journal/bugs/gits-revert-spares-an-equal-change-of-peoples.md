# Git's revert of a change that people made too

Area: Git

**Found by** a tester of clients. Git added the same line and file as Ada, and reverted its commit. The import removed hers, and reported nothing.

**Cause.** Each commit is merged against the one before. After an equal change, that base has people's lines, so their removal looked like one of Git's own.

**Fix.** A commit is held if it removes or rewrites a line that people wrote, deletes a file that they made, or moves such a file that is empty, and Git has not had it from them.
Git counts as having had it if it merged an export with it, or if an export in the repository has it and Git has the rest of that edit too.

**What is left.** If Git's last version of a file is exactly the tree's, its next change to the lines lands. That cannot be told from a squash without its branch, after which `random-squashes-bring-back-nothing.py` requires the next change to land.
If both sides removed something and Git reverts, it comes back.

**Cost.** After a squash whose branch is gone, Git's change to a squashed line is held if people have other work in that file. So is its delete of a squashed file.

**Test.** [`gits-revert-spares-an-equal-change-of-peoples.py`](../../checks/bugs/tests/git/gits-revert-spares-an-equal-change-of-peoples.py).
[`gits-revert-spares-an-equal-file-of-peoples.py`](../../checks/bugs/tests/git/gits-revert-spares-an-equal-file-of-peoples.py) showed what was left, which [is fixed](a-guess-at-a-squash-only-holds.md).
