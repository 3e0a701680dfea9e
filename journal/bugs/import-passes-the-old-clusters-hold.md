# An import passes the old cluster's holds

Area: Backups

**Found by** a tester of clusters. After `cluster upgrade` on a restored copy, an import stopped at the first `Hold`, and its stale edit displaced a landed one.

**Cause.** The upgrade revokes the old nodes' key, and admission refused all that it had signed.

**Fix.** An admin's import is not refused for a revoked key. The command itself stops at a key that is revoked in the cluster and not in the bundle, other than the old
nodes'.

**Test.** `checks/bugs/tests/backups/import-passes-the-old-clusters-hold.py`.

**Cost.** The import decodes the whole bundle in its first pass, and lists the cluster's keys.
