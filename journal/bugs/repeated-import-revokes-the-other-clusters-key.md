# A repeated import revokes the other cluster's key

Area: Backups

**Found by** a tester of backups. An import stopped and was run again, and two node keys stayed in force.

**Cause.** Each key that was in force at the start of a run passed for the cluster's own.

**Fix.** If several are in force, it also revokes those that the bundles grant. The nodes refuse that for their own.

**Test.** `checks/bugs/tests/backups/repeated-import-revokes-the-other-clusters-key.py`.

**Cost.** None.
