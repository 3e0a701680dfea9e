# A restored cluster misses its data

Area: Backups

**Found by** a tester of the operator's tools. Nodes of a restored plan were started on empty data directories. They were `ready` with an empty tree, and the next export
replaced the backup.

**Cause.** The layout names the restored streams, but nobody looked for them.

**Fix.** The first pack of each counts as known, so a view waits for it, and its absence raises the alarm about missing packs. `cluster plan --restore` also says where
the data is.

**Test.** `checks/bugs/tests/backups/restored-cluster-misses-its-data.py`.

**Cost.** None.
