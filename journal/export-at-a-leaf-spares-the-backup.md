# An export at a leaf spares the backup

Area: Backups

**Found by** a tester who followed up others' suspicions. Under an alarm the seats refused an export, a leaf answered it, and the only copy of the lost work was replaced.

**Cause.** Only seats were told of a loss.

**Fix.** Every node is told. The export's [own guard](export-with-lost-packs-spares-the-backup.md) covers the seconds before the alarm.

**Test.** `checks/bugs/tests/backups/export-at-a-leaf-spares-the-backup.py`.

On a crowded machine the script can pass without the fix, as the leaves are still behind. `an_export_never_replaces_a_backup_that_has_more` tests the guard by itself.

**Cost.** While a loss lasts, each node that finds it calls every other once a second.
