# Shards that find their own room

## The problem

A hot file makes its node about twice as busy as its neighbours, and that node sets the p99. The remedy was for an admin to name the file. And the shards of a lost machine
were read from another region until someone acted. Both were left to people because a move rebuilt whole views. Now a view gains and loses single shards.

## Choices

None of the alternatives was built.

- **Move the quiet shards, not the hot one.** Wherever the hot shard goes, that node is then the crowded one, and it is the dearest shard to build.
- **Judge by processor time, and use counts only to rank shards.** An edit of a hot file costs several times an ordinary one, and reads are not in the feed at all, so no count predicts the load.
  Wall time would mislead on a machine that shares its cores.
- **One watcher for the cluster, not one for each region.** A node remembers only the shards of one layout back. A move in another region would make it forget where this region's shards still are.
- **Few receivers, and a rest after each move.** Each receiver has the stores decode all of history once. At 80 million operations we estimate that at several minutes of a core.
- **A node with no shards gets none.** The layout has no room to record that a node was drained, so that stands for it. The price is that a node which comes back after 10 minutes needs a `rebalance`.

## What is not known

The choice of shards is tested on made-up loads, and the loss of a node in the simulator. The thresholds were not tried under a full load.
