# Upgrading a copy spares the original

Area: Backups

**Found by** a tester of the operator's tools. `cluster upgrade` on a copy of a served folder raised the original's level, for good.

**Cause.** The address in the copied layout was tried before the one that the folder listens on.

**Fix.** A lone node that runs from its directory is reached only where it listens. `cluster upgrade` also refuses while no process holds that directory's data, since a
stopped copy still has the original's address.

**Test.** `checks/bugs/tests/backups/upgrade-of-a-copy-spares-the-original.py`.

**Cost.** None.
