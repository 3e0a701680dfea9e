# Shards move when all their nodes are down

Area: The feed and the layout

**Found by** reading, on the way to other bugs. With one node down in each region, some files could not be read for ten minutes, and one `grep` made 322 requests in 6 s.

**Cause.** Shards left a silent node after ten minutes, whether or not another region served them. Meanwhile each node passed each failed call on to all the others, which failed in the same way.

**Fix.** Shards that have lost all their nodes move after 20 s, in one region, if every group's packs are within reach. A node that has a view passes a call about all shards on only once while it reaches no node of one of them.

**Test.** `checks/bugs/tests/feed/shards-move-when-all-their-nodes-are-down.py`, and a test in `health/balance.rs`.

**Cost.** The node that lost its shards needs a `cluster rebalance` when it is back.

It left open [the nodes that are also one replica group](shards-are-served-with-a-node-down-in-each-region.md).
