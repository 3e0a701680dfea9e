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

## What the full load showed

The first thresholds had only been tried on made-up loads. On 24 machines they failed both ways.

| What happened | Why | Now |
|---|---|---|
| After every node had stalled for 10 to 60 s, three of a region had no shards, and the hot file's had 64 | We infer this from the code. When the three nodes of any one shard had been silent for 20 s, one of them lost all its shards, for good. They went to whoever used least, which a stalled or catching-up node does. | Only the orphaned shards move, after 20 s and 5 more for each GiB of packs. A node that answers a vote's call is not silent. Receivers are never the hot file's node or one far busier than most, if there is another. |
| Hosts took 45% of four machines for minutes. Each held up its region, and nothing moved. | Those nodes used only 25 to 32% of their cores themselves | A node's load counts stolen time, which is taken to grow with its work. Several nodes of a region may shed in one move. |
| The hot file's node, at 50%, was never relieved | The bound was 65%. By then history is long, and a move is dear. | It is 45% at first, and rises to 70% at 20 GiB |

Two more faults were found by reading. The hot file has fewer edits than a popular directory, so its shard was not sure to count as the busiest, and could have been moved: the most contested file now stays too.
And one slow answer, from any node, started the count of looks again. A node now has to be crowded at three quarters of them.

**A wrong guess.** We first let stolen time only keep shards away, as it seemed to come and go faster than they move. The run with the four slow machines said otherwise.

The decisions are a function of the answers and the time, and a seeded model of 24 nodes runs them for 40 minutes: a hot file, hosts that steal for seconds or for minutes, overloads, stalls and lost nodes.
With hosts that change every ten minutes, a fixed bound of 45% moved shards about as often as the rests allowed, which is why it rises. On three real nodes of one core each, under a hot file, its node went from 85 shards to 39 within 50 s, and no answer was wrong.

## What is not known

The model does not charge for a move. A node that is busy with the hot file alone has nothing left to shed, so a slow host there still holds up its region.

## Relief is gone

In 0.7 no shard moves for load. In [the last full runs](the-last-full-runs.md) a move took 3 to 10 cores for a minute or two, on a cluster that was behind already, and it came 30 s or more after the need.
Its measure was wrong too: a starved node uses least of the processor, and a tester had one given twice its share. Clients now [leave a slow node](comparing-lines.md) within a second, which costs no history.

We weighed keeping relief with the door's wait as its measure. That mends the choice of node, and not the cost, which grows with the history. The last commit with relief is `37ac4b1c`.
What is lost is that a hot file's node was lightened early, when that is cheap. An admin can still name the file.

A node that was replaced now [gets its share back](bugs/short-stall-leaves-no-node-without-shards.md). To remember that in the balancer would have been simpler than a note in the layout, but any restart would forget it.
