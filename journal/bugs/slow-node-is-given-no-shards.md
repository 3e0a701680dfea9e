# A slow node is given no shards

Area: The feed and the layout

A tester of hot spots had other programs take most of a node's core. The balancer then gave it nearly all of its neighbour's shards.

**Cause.** Load was judged by processor time, of which a starved node gets least.

**Fix.** [No shard moves for load](../moving-shards-unasked.md#relief-is-gone). Those that have lost their nodes go to none at which work waits, or which has not just told its load.

**Tests.** `a_late_node_gets_no_shards_although_it_is_the_idlest` in `crates/node`, and the script of this name.

**Cost.** A busy file's node keeps its other shards until an admin rebalances.
