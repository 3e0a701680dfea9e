# A lost pack stops exports

Area: Backups

**Found by** a tester of the operator's tools. One bit of a recent pack flipped on a lone node. Its alarm said to restore from a backup, and the next export replaced that
backup with a shorter one.

**Cause.** Losses that a store finds reached only the alarms. The gates on writes and on complete answers looked only at what views miss.

**Fix.** A store's losses close the same gates, and are told to every node. As a second guard, an export compares itself with the bundle that it would replace, and
refuses if that has an operation which it lacks. It compares packs by position first, and the rest by their bytes, since an import moves operations to other packs.

**Test.** `checks/bugs/tests/backups/export-with-lost-packs-spares-the-backup.py`.

**Cost.** An export reads the old bundle once. To replace a bundle with an older cut, or with another repository, now takes `--force`. Each `latest` looks through the
store's streams. Not measured.
