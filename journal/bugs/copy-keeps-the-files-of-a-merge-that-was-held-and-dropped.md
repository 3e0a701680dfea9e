# A working copy takes a held merge for merged

Area: Backups

**Found by** reading [the fix for a branch's status](merge-that-an-import-holds-is-not-called-merged.md). This is still open.

**Cause.** Only a branch's report asks what has become of a merge that an import has held. A working copy asks just whether there was a merge.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/backups/copy-keeps-the-files-of-a-merge-that-was-held-and-dropped.py`.

**Cost.** None.
