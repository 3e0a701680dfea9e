# A rebalance opens no group of one seat

Area: The feed and the layout

**Found by** a tester of the operator's tools. In a cluster that began with one machine, `cluster rebalance` made a spare node a group by itself. Its disk then took acknowledged edits with it.

**Cause.** A new group had to be only as large as the first, even if that was retired.

**Fix.** It must be as large as the largest. The status says `outlives: nothing` while a group of one seat takes writes.

**Test.** `checks/bugs/tests/feed/rebalance-opens-no-group-of-one-seat.py`.

**Cost.** `outlives` has a third value, also for `ogv serve`.
