# Watchers recover from a restart, a rebalance or a heal with no replay

Area: Watches and history

Found by a tester of the system's limits. A minute after any of those, thousands of watchers were still having their files replayed, and most heard nothing.

**Cause.** Notices were only in a ring in memory, which a restart, a gain of shards or a burst emptied. The replay grew dearer while it waited.

**Fix.** [Views store their notices](../no-watch-replays.md) by addressee, go on with them after a restart, and make them for shards that they gain.

**Test.** `watchers-recover-after-a-rolling-restart.py`, `watchers-recover-after-a-rebalance.py` and `cluster-recovers-after-a-regional-heal.py` in `checks/bugs/tests/watches`, and `crates/sim/src/stories/watches/gaps.rs`.

**Cost.** About 300 bytes of the view's disk for each notice. Views are rebuilt once.
