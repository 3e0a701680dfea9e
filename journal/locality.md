# Keeping a change on one node

## The problem

An operation cost 2.2 times as much on 24 nodes as on three. A file's shard changed with each edit of the operation that had created it, so neighbours were spread evenly. A change to six files of one project was read, tried and read back on about five nodes,
and a client had to look up nearly every path.

## What was built

| Change | What it gains |
|---|---|
| A file's shard changes with every 512th edit of its operation. The parts of a large draft choose their nonces to go on with a run. | With the next row, in a trial on 24 nodes at 30,000 a second under a slowed clock: 11 to 14% less time, client messages from 5.2 to 3.5 an operation, and calls between nodes from 2.5 to 1.3 |
| A client guesses a path's shard from its directory | Look-ups from 0.70 to 0.10 an operation in `peak`, and only from 1.0 to 0.84 in a short `fleet`, in that trial |
| A change's conflict is asked only of its attempts' shards | On 96 nodes with firm files, from 1.01 such calls an operation to 0.14, in that trial |
| A crowded node sheds shards by their load | It had shed the quietest first, and taken all to cost the same. With the load in a few shards, that moved only idle ones. |
| A region of over eight nodes keeps its mailboxes at its hubs | By arithmetic, 18,000 pairs of nodes in place of 196,000 at 1,000 nodes. Not timed. |

That trial also aimed every new file at its project's shard, which the product does not. Shards are in no operation and no digest, so there is no new level. Views are rebuilt.

As built, on 12 nodes at 150 a second and 10,000 files, these are the calls for each operation in one run of 20 s. The later build has other work too, and the machine was too busy to time either.

| | Clients' reads, without read-backs | Look-ups | Reads between nodes | Trials between nodes |
|---|---|---|---|---|
| `peak` | 1.87 to 1.11 | 0.21 to 0.06 | 0.23 to 0.05 | 0.15 to 0.03 |
| `fleet` | 1.15 to 1.07 | 0.08 to under 0.02 | 1.44 to 0.38 | 0.13 to 0.03 |

## Where should a new file go?

`benches/shards-by-birth.py` replays a project's history, and judges its last 4,000 commits. Each cell has the nodes, of 8, for a change to several files, and then the busiest node over the mean, as dealt and once whole shards are balanced.

| A new file's shard | Babel | Django |
|---|---|---|
| Its own, as in 0.5 | 5.0; 1.18, 1.01 | 3.3; 1.15, 1.00 |
| **That of the files born with it** | 3.5; 1.28, 1.00 | 2.9; 1.53, 1.00 |
| **The same, after a fresh import** | 3.2; 1.59, 1.00 | 2.7; 1.63, **1.47** |
| That of the nearest file, up to twice a run or twice the mean | 3.1; 1.52, 1.00 | 2.3; 3.05, **2.65** |
| That of the nearest file which the change edits | 2.6; 3.79, **3.02** | 2.2; 2.65, **2.38** |

We had meant to build the fourth, which looked good on Babel. On Django it puts a third of all edits in one shard, which no move can split. The fifth needs no call, and is as bad on both. So a new file is not aimed, and only the parts of one draft are.

## What it costs

A small tree has few runs. Django's 7,000 files make 14, and its busiest has 1.47 times a node's share of eight. Runs of 64 bring that to 1.00, at 2.75 nodes a change, but leave a project of 500 files on most nodes of a region.
We chose for large trees, as only those need many nodes. An import of a whole tree knows its size, and could cut shorter runs. That is not built.

Aiming a part takes 256 hashes of its edits without their text. A region of one node makes no guess, and does nothing else differently.

A test whose files come from one operation now has them on one node. The simulator, the checks and the scripts with several nodes in a region make their first files apart.
