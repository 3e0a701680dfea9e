# An interrupted merge and a path that is used again

Area: Git

Found by a tester of the fixes to working copies and Git. An import stopped within a merge that had moved a file, and someone made a new file at the
free path. The next import opened two conflicts, and left the file without Git's later changes.

**Cause.** The move was taken back without asking whether the old path was free, so that undo was held.

**Fix.** Such a file [stays](an-interrupted-merge-under-peoples-work.md), as one that people have worked on does.

**Cost.** One listing of the tree, if an interrupted merge has moved or deleted a file.

**Test.** [`resumed-import-meets-a-reused-path.sh`](../../checks/bugs/tests/git/resumed-import-meets-a-reused-path.sh).
