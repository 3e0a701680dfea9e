# Backups work when the disk fills during a merge

Area: Backups

**Found by** a tester of the operator's tools. The disk took a merge's attempt and not its `Publish`. Exports failed until there was room.

**Cause.** An export waited for every pending attempt with a condition, and nothing can end one on a full disk.

**Fix.** After that wait, a cut is good if those conditions still hold at it, since the changes can then have their place after it.

**Test.** `checks/bugs/tests/backups/backup-works-when-the-disk-fills-during-a-merge.py`.

**Cost.** Such an export takes 5 s longer.
