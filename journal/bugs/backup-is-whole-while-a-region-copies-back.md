# Empty seats vouch for nothing before they have heard their copies

Area: Backups

**Found by** a tester of the operator's tools. Just after a destroyed `regional` region was started on empty disks, `bundle export` wrote 1 of 22 operations and exited with 0. A revoked key landed a file there too.

**Cause.** Only seats counted. Three empty ones agreed that their group had nothing, so `latest` was complete, and an empty view served while it replayed history.

**Fix.** A disk is *blank* until it has once been level with its group, and reports say so. If most seats were blank, none serves until it has all that every copy held. Old disks cannot be told from current ones, so any seat waits for the copies within reach.

A new group is blank too, and must not wait for a region that is down. So a node that has been current with the cluster takes any later group for new. `keys/revoked-key-stays-out-while-a-region-copies-back.py` shows the key, and `feed/replaced-region-waits-for-the-copy-that-confirmed.py` the same fault on two `global` regions.

`accept-loss-spares-found-packs.py` got its alarm from empty seats that served while their only copy was down. They now wait, so that script starts the copy's node without its disk instead.

**Test.** `checks/bugs/tests/backups/backup-is-whole-while-a-region-copies-back.py`.

**Cost.** A group that has lost most of its disks waits for all its copies. A new cluster's group waits for one. A report has one more field.
