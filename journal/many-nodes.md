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

## Not done

| Idea | What it would save on 24 nodes |
|---|---|
| Fewer hubs, or one hub that relays for the others | Three hubs have 16 links with their leaves, and 9 streams. But a region's history needs the disks of eight, so seats and hubs would have to part. This is the large one. |
| A path's look-up also gives its directory | Part of 0.7 calls and 40 µs an operation, and only until a process has seen the paths |
| A list of one's own conflicts from a mailbox | About 10 µs in `fleet`, inferred |

## Keeping it

`crates/sim/src/stories/budgets.rs` counts calls, messages, bytes, allocations and reduced patches on 3 and 12 simulated nodes, and fails if one passes its budget. Its messages on 12 nodes are mostly heartbeats, which quicken for 2 s after any pack.
So calls between nodes are counted apart.
