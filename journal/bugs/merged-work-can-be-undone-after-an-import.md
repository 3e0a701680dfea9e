# Merged work can be undone after an import

Area: Backups

**Found by** a developer, who looked for other uses of a cut that an operation names. The undo of one merged work failed with `foreign_token`.

**Cause.** It read at the cut of the merge's condition, which was another cluster's.

**Fix.** If this cluster lacks those packs, it reads just before the merge. The condition says that its files were the same there.

**Test.** `checks/bugs/tests/backups/merged-work-can-be-undone-after-an-import.py`.

**Cost.** One more call.
