# A working copy takes a held merge for merged

Area: Backups

**Found by** reading [the fix for a branch's status](merge-that-an-import-holds-is-not-called-merged.md).

**Cause.** Only a branch's report asked what had become of a merge that an import held. A working copy asked just whether there was a merge.

**Fix.** It asks as the report does. A sync leaves the files alone while the merge is held, and once it is dropped.

**Test.** `checks/bugs/tests/backups/copy-keeps-the-files-of-a-merge-that-was-held-and-dropped.py`.

**Cost.** One more read for a sync on a merged branch.
