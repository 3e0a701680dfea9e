# Shards outlive their replica group

Area: The feed and the layout

**Found by** the work on [shards whose nodes are all down](shards-move-when-all-their-nodes-are-down.md). With nine nodes and `global` placement, the three seats of one group were killed, and some files could not be read until one was back.

**Cause.** Those three were also the only nodes of some shards. No other node had the packs to build their views from.

**Fix.** Shards are dealt as before. Then each shard whose nodes all keep one group's packs is traded for a shard of another node of the same region. Nodes that move shards unasked avoid such places too.
An existing cluster gets this from `ogv cluster rebalance`.

**Test.** `feed/shards-are-served-with-a-node-down-in-each-region.py`, and `no_shard_is_served_by_the_seats_of_one_group_alone`.

**Cost.** Each node has as many shards as before, but in a small cluster a failed node's reads spread less evenly over another region. The test of that spread now allows for as many shards as are traded.
A shard that is named with `--hot` is not traded. Speed was not measured.
