# What many nodes cost

## The problem

On 24 nodes an operation took three times the processor time that it took on three. We expected the cause in calls that are asked of every node. It is not there: of 5,900 µs at 1,000 a second, all calls together were about 1,200.

| `peak` on 24 nodes and eight hardware threads | Cores | Packs an operation | Feed messages an operation |
|---|---|---|---|
| 200 a second | 3.0 | | |
| 400 | 5.2 | 1.08 | 29 |
| 1,000 | 5.9 | 0.7 | 12 |
| 1,500 offered, 1,260 landed | 5.6 | 0.54 | 8 |

So the cost is nearly all for each tick and pack. Eight hubs have 56 links, on each of which something is said at least every 25 ms. Each of the 24 streams has so few operations that most have a pack to themselves, and every pack wakes 24 processes
with cold caches. These threads were saturated from about 1,000 a second, so a figure for each operation there mostly divides a constant.

## The tick

One or two runs each, with the tick fixed.

| Tick | 5 ms, about as it was | 12 ms | 20 ms |
|---|---|---|---|
| 400 a second: µs an operation; median, ms | 13,060; 77 | | 11,590; 74 |
| 1,000: µs | 6,050 and 6,160 | 5,930 and 5,900 | 5,760 |
| 1,000: feed messages an operation | 11.3 and 12.8 | 9.1 and 10.0 | 7.3 |
| 1,000: p99 for one file, ms | 610 and 291 | 287 and 258 | 237 |
| 1,500 offered: landed | 1,257 | 1,402 | 847, which we did not explain |

A longer tick costs a quiet stream nothing, and helps a crowded machine a little. A node that has a core to itself already takes 8 ms when busy, and more would come out of the p99. So a hub with many links now takes at least 10 ms, whatever its load,
where a write waits for another region anyway. Three nodes are as they were. It should gain more at a rate that fills the ticks, which these threads could not carry.

## Finding a token's cut

`Timeline::at` was 4.7% of that profile. For each stream of a token it summed a page of up to 128 packs from its start, three times. A page now keeps its sums in memory, and is read back from its end, where recent tokens are.
It is still quadratic in the streams.

## On separate machines

On 24 machines at 10,000 and 18,000 a second, the feed, the stores and their syncs were under a tenth of a node's time. So the constant matters at low rates, and on one machine. At high ones an operation costs more
because its files are on several nodes: it made 4.9 calls from clients and 3.3 between nodes, each mostly a packet of its own. The machines' tunnels and kernels took about two fifths of all time.

| Change | What it gains by itself |
|---|---|
| A hub with seven links takes a tick of 15 ms, in place of 10 | A third fewer packs, syncs and messages of the feed when busy, by arithmetic. A write waits 2.5 ms longer on average. |
| A busy node's questions to a neighbour leave up to 4 ms apart | Half of their packets at the peak, by arithmetic |
| The second look-up of a path in a directory brings the rest | About 0.8 calls an operation became 0.4, within the first 3,400 operations on 30,000 files |
| A busy group's packs stay in memory for 3 s | Reading them again was 1 to 6% of a node's time |
| A token's cut is joined in place | Finding it was 1 to 3% |
| A large local cluster shares the machine's threads out | 6% at 400 a second on six cores, with 2 threads in place of 32. One thread gained 18%, so waking other threads is dear. One run each. |
| [Changes look while they are saved, and form no convoy](look-by-votes.md#several-groups) | A fifth fewer held, in one run |

Together they sent 268,000 TCP segments in place of 340,000, in one short run each at the same rate, set-up included. The machine was too crowded to time them.

On the 24 machines, `peak` at 30,000 then made 1,330 packs and 11,700 messages of the feed a second, against 2,150 and 17,000 at 18,000 before. Look-ups of paths fell from 0.76 an operation to 0.32, and reads of packs from disk from 0.10 to 0.025.
That build had other work too. Its changes to several files had a p99 of 2.2 s, and one file 0.74 s, as some nodes lagged.

## Not done

| Idea | What it would save on 24 nodes |
|---|---|
| Fewer hubs, or one hub that relays for the others | Three hubs have 16 links with their leaves, and 9 streams. But a region's history needs the disks of eight, so seats and hubs would have to part. This is the large one. |
| A claim that moves nothing goes only to its files' shards | Applying claims and steps is 3% of a node's time. Only two in five move nothing, and the six files of one are on over half of the nodes. So it would save a sixth of that, and steps would have to name their shards. It matters from about 100 nodes. |
| One frontier in place of empty slices | Noting a pack in a view is 0.3% of a node's time at 18,000 a second. |
| One connection for the feed and for calls both ways | About two fifths of the packets inside a region, inferred. A quarter of all segments carry no data. This is the next thing to try. |
| All hubs of a region seal at the same moment | Some wake-ups at low rates, and none when busy. Their ticks would have to be equal. |
| Keeping a seat's answer from overtaking its push | The needless fetches were at most 9 MB in a run that stored over 500 MB in each region. |
| A list of one's own conflicts from a mailbox | About 10 µs in `fleet`, inferred |

## Keeping it

`crates/sim/src/stories/budgets.rs` counts calls, messages, bytes, allocations and reduced patches on 3 and 12 simulated nodes, and fails if one passes its budget. Its messages on 12 nodes are mostly heartbeats, which quicken for 2 s after any pack.
So calls between nodes are counted apart.
