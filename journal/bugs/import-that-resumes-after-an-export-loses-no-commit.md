# An import that resumes after an export loses no commit

Area: Git

**Found by** a tester of Git. An import was killed within a merge, and a mirror exported that half. The next import exited with 0, and the side commits' lines were in neither the tree nor a conflict.

**Cause.** The next import undid the half, to make it afresh. It then found the same change in the export, and took Git's commit for a squash of it. So its own undo counted as people's, and was respected.

**Fix.** Wherever an export is absorbed, squashed or merged, it leaves out the files in which an import was unfinished at its cut and has since been undone. A visit to a tagged commit is such an import too.

**What was rejected.** Not undoing a file that was exported: the export may be in another repository at that time. Working out the export's file without the import's part: Git has no such blob.

**Test.** [`import-that-resumes-after-an-export-loses-no-commit.py`](../../checks/bugs/tests/git/import-that-resumes-after-an-export-loses-no-commit.py).

**Cost.** If that export also had people's earlier work in the same file, and Git has taken it, that counts as Git's own change. It adds nothing if the tree has it, and is held if people have gone on from it.
