# No work is taken under a damage alarm

Area: Backups

**Found by** a tester of storage. A lone node acknowledged writes for as long as a pack was damaged, and `accept-loss` then gave them up.

**Cause.** The store's loss never reached the gate on writes.

**Fix.** It does now, as for [exports](export-with-lost-packs-spares-the-backup.md).

**Test.** `checks/bugs/tests/backups/no-work-is-taken-under-a-damage-alarm.py`.

**Cost.** Writes stop within a second of the damage being found, and go on up to 6 s after a repair.
