# Git's change of an exported LFS file is no clash

Area: Git

**Found by** a tester of clients. It was held, though nobody else had touched the file.

**Cause.** Only for a delete did an import know that Git's pointer stood for the file's bytes.

**Fix.** It knows that for any change. The file becomes Git's new pointer, of which the command warns, as for any other.

**Test.** `checks/bugs/tests/git/gits-change-of-an-exported-lfs-file-is-no-clash.py`.

**Cost.** The file is read once, to hash it.
