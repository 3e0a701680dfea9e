# A global group within one region loses work with it

Area: The feed and the layout

**Found by** a tester of the operator's tools. **Still open.** A `global` cluster was grown from one region to three. A write was acknowledged within the first, and was gone once that region had been destroyed. A cluster of two regions does the same. The manual said that nothing is lost.

**Cause.** A write is saved once most seats of its group have it. Seats never move, and a new group needs a node without a seat in every region.

**What was done.** `cluster plan`, `rebalance` and `status` name each such group, with the steps that replace it. That is a warning, and no fix.

**Why it stays.** With two regions, a write that outlives either must wait for both, so no write could be saved while one is down. A grown cluster could move a seat, but a group's members are fixed in the layout's format and in the store's protocol.
`rebalance` cannot retire the group by itself where the first region has no spare node, which is the usual case.

**Test.** [`destroyed-region-loses-nothing-in-a-grown-cluster.py`](../../checks/bugs/tests/feed/destroyed-region-loses-nothing-in-a-grown-cluster.py), which is expected to fail, and [`group-within-one-region-is-named.py`](../../checks/bugs/tests/feed/group-within-one-region-is-named.py).
