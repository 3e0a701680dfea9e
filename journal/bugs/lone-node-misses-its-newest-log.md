# A lone node misses its newest log

Area: Backups

**Found by** a tester who followed up others' suspicions. A node whose newest log was gone came back `ready` with no alarm, if it had been killed within 2 s of starting
that log.

**Cause.** A start listed only `.log` files, and the catalog is written every 2 s.

**Fix.** It lists the `.saved` notes too.

**Test.** `checks/bugs/tests/backups/lone-node-misses-its-newest-log.py`.

**Cost.** None.
