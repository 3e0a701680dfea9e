# A restore decides no old conflict

Area: Backups

**Found by** a tester of clients under load. Restored nodes decided a conflict that was older than its rule, so their digests were not the backup's.

**Cause.** Building a view gives a notice for each open conflict, and each was taken as new. The nodes also saved their grant before they knew of anything to sign.

**Fix.** A file whose last edit is restored is left alone, and that is found out before the grant is needed.

**Test.** `checks/bugs/tests/backups/restore-decides-no-old-conflict.py`.

**Cost.** As for [imports](import-does-not-decide-lists-again.md).
