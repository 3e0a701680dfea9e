# The first run of 0.4 on separate machines

## The question

Does the cost of an operation hold on 24 machines of two cores, and does such a cluster live through a frozen node? One machine cannot say: there, 24 nodes saturate their cores on ticks alone, and share their caches and a loopback.
Eight nodes a region is the smallest cluster whose disks can hold the full run, so it is the one to ask.

That run raised a second question: is the limit the number of cores, or of nodes? Six machines of eight cores answer it.

## The runs

Each was made once, on 500,000 files, with round trips of 60, 100 and 150 ms and six more machines as generators. The build had no link-time optimisation. It was a merge of the work on
[requests](serving-a-request.md), [views](what-a-file-costs-a-view.md), [packs](from-pack-to-view.md) and [the client](a-cheaper-client.md), shortly before that landed. No answer was wrong, and no change was seen half applied.

| Nodes | Offered | Landed a second | p99 | Busy cores | µs an operation | Packs a second |
|---|---|---|---|---|---|---|
| 24 of 2 cores | `peak` at 10,000, 30 s | 4,961: 7,800 at first, 3,900 at the end | 27 s | 21.7 | 3,983 | 1,700 |
| | `peak` at 5,000, 46 s, one node frozen for 8 s | 4,083. It was behind before the freeze. | 15 s | 18.9 | 4,434 | 1,800 |
| | `fleet` at 4,000, 24 s | 2,632 | 19 s | 19.1 | 6,771 | 1,500 |
| 6 of 8 cores | `peak` at 10,000, its first 15 s | 9,923 | 455 ms | | | |
| | All 46 s of that, with one node frozen for 8 s | 9,451. It never regained its p99. | 5.7 s | 16.6 | 1,718 | 700 |
| | `peak` at 18,000, 24 s | 13,394 | 15 s | 25.1 | 1,785 | 600 |

So the cost does not hold. The same 48 cores land over twice as much in six nodes as in 24, and neither is near 30,000.

## What they showed

- **The cost on 24 nodes is mostly a constant.** They kept 19 to 22 cores busy at every load. A pack had about three operations, and brought nine messages of the feed and nearly three syncs. [Fewer hubs](many-nodes.md#not-done) would cut all three.
- **The machines were not whole.** The host took up to 45% of a node's time, and the tunnel a quarter of a core. At 5,000 most nodes were 15 to 45% idle, and the load still fell behind.
  We infer that the slowest node sets everyone's rate: it puts reads off, and a client does not take those to another region, which has the same files.
- **A thaw overloads the node's neighbour.** That neighbour first called itself overloaded five seconds after the thaw, for the wait for its view. The cluster was still behind 22 s after it. We did not find the loop.
- **Conflicts cost calls between nodes.** On 24 nodes, `peer_read`, `peer_conflicts`, `peer_trial`, `peer_catch_up` and `peer_notices` took 480 µs an operation of `peak`, and 1,230 of `fleet`.
- **Recent packs are read from disk again,** for 4% of a busy node's time.
- **A change to several files has a p99 of 14 round trips** in a calm cluster of two groups, which lacks [the short way](look-by-votes.md). One file's is 155 ms beyond the round trip.
