# Copies of a change took turns at random

Area: The feed and the layout

**Found by** the test `a_seed_replays_its_run_exactly`. Two runs of one seed had different traces.

**Cause.** The copies of a change waited for their turn on one `tokio::sync::watch`. It spreads its waiters over eight lists by an unseeded random number, so they woke in any order.

**Fix.** Each has a channel of its own, and they wake in the order in which they came.

**Test.** `a_seed_replays_its_run_exactly`.

**Cost.** One allocation for each copy that waits.
