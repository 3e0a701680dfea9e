# A grown cluster is safe once it says so

Area: The feed and the layout

**Found by** a tester of the operator's tools. The status said `outlives: region` when the new regions had under 1 of 48 MiB of packs. The first region's loss then took acknowledged work.

**Cause.** A copy did not count for its node's health, and `cluster rebalance` goes by that.

**Fix.** A node is `recovering` until each of its copies has had all that was acknowledged. One that restarts in a partition, with a disk that was level before, goes by that disk.

**Test.** `checks/bugs/tests/feed/grown-cluster-is-safe-once-it-says-so.py`.

**Cost.** A new region is `ready` only after it has fetched the history.
