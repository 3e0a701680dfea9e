# Git's change of an exported LFS file is no clash

Area: Git

**Found by** a tester of clients. It is held, though nobody else has touched the file.

**Cause.** Only for a delete does an import know that Git's pointer stands for the file's bytes.

**Fix.** None: the bug is open. One attempt took Git's new pointer for any change. It replaced real contents with a pointer, and listed no clash, after [a squash of undone work](squash-without-its-branch-brings-back-no-undone-lfs-file.md) and after [a revert](gits-revert-leaves-an-exported-lfs-file-its-contents.md). A needless conflict does less harm, so that was undone. A fix must resolve pointers to earlier versions' contents wherever an import compares them.

**Test.** `checks/bugs/tests/git/gits-change-of-an-exported-lfs-file-is-no-clash.py`.

**Cost.** None.
