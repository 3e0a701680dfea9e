# An export at a leaf spares the backup

Area: Backups

**Found by** a tester who followed up others' suspicions. Under an alarm the seats refused an export, a leaf answered it, and the only copy of the lost work was replaced.

**Cause.** Only seats were told of a loss.

**Fix.** Every node is told. The export's [own guard](export-with-lost-packs-spares-the-backup.md) covers the seconds before the alarm.

**Test.** `checks/bugs/tests/backups/export-at-a-leaf-spares-the-backup.py`.

At first the script could pass without the fix: the leaves could still be behind, and the guard alone kept the backup. It now waits for the leaves, and also requires
that `verify` and an export to a new file are refused, and that no `latest` is complete. It fails on 0.2.0. `an_export_never_replaces_a_backup_that_has_more` tests the guard by itself.

**Cost.** While a loss lasts, each node that finds it calls every other once a second.
