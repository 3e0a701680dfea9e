# Where the time goes at full size

## The questions

One machine neither lands 30,000 operations a second nor holds three regions' history, so only separate machines can answer these:

1. Do 96 cores hold `peak` at 30,000 a second on 1.5 million files? If not, are the machines busy, is it a few slow ones, or do they wait?
2. What grows on the way to 80 million operations, and what do a crash, a power cut, a freeze, a slow disk and a lost disk cost on the way?

Eight machines a region are the fewest whose disks hold the history. With four cores each they did not hold the rate, so the long runs have eight.

**Result. The aim is missed.** 96 cores land about 19,000. 192 land all 30,000 through the five faults, but their p99 is over 500 ms most of the time, and no run kept that rate for 20 minutes.
Runs I to M took one cluster to 86 million operations, at lower rates. Most machines are then half idle. The limit is the node that has the hot file, and work that grows dearer the later it is.

**Method.** Release builds, round trips of 60, 100 and 150 ms, and [`benches/hosts.py`](../docs/benchmark.md#from-a-list-of-hosts). `benches/machines.py` read each machine's counters every 5 s.
The machines were virtual, their processors may differ twofold, and their traffic went through a tunnel that uses their cores. Each run was made once. No answer was wrong in any, and no change was seen half applied.

## The table

This is run I on 192 cores, from its 5th to its 45th second, while it was calm. The load sets the pace, so the limit is given in cores and in the time of a request.

| | Measured | The limit | How the limit is counted |
|---|---|---|---|
| The nodes' processors, at 30,027 a second | 49 cores, or 1,640 µs an operation | 4.5 cores | [150 µs](a-ledger-of-the-nodes.md) for one signature, hash, compression and sync, applying in three regions, and the reads |
| The tunnel | 19 cores, for 5.1 packets an operation | 7.5 cores | Two calls make four packets if none is shared, and the nodes send two of them. It costs about 125 µs for each that they send. |
| Written to disk | 350 MB/s | 110 MB/s | [1.2 KB](what-a-region-keeps.md) in each region. The rest is syncs of part-filled blocks, and compaction. |
| A landing: the median; the slowest 1% | 96; 416 ms | 60; 200 ms | One round trip to the nearest other region. A change to several files takes two, which from `north` are 100 ms each. |
| A decision: the median; the slowest 1% | 113; 705 ms | 60; 200 ms | The same |

| Share of a machine's time | Computing, in `ogv` | Its system calls: sockets, files, waking | Sending, in the tunnel | On disk | Taken by its host | Idle |
|---|---|---|---|---|---|---|
| The median of the 24 | 19% | 6% | 10% | 1% | 7% | 55% |
| The third least idle, at 90% of them | 21% | 7% | 5% | 2% | 32% | 33% |
| The least idle | 13% | 6% | 10% | 2% | 40% | 29% |
| The busiest by its own work | 31% | 8% | 13% | 1% | 6% | 41% |
| `east`'s node with the hot file, 13 minutes later | 64% | 12% | 8% | 1% | 3% | 12% |

Idle machines wait for requests. A request mostly waits for the other region: 60 to 100 ms of its 96.

| Phase | Half of the machines were done | 90% | The last | Why it was last |
|---|---|---|---|---|
| Importing 1.5 million files, by 7 generators in run A | 33 s | 37 s | 37 s | `east`'s have more files |
| Finding 69 million acknowledged operations in every region, by 9 after M | 221 s | 248 s | 248 s | `north`'s two, which are furthest from the other regions |
| Replaying all 86 million in 9 parts | 475 s | 575 s | 575 s | A slower machine, in `east`, whose nodes were unevenly loaded. Each part took 25 to 28 minutes of processor time, so its eight cores could have done it in about 200 s. |

**Why the slowest requests were slow.** While calm, they were changes to several files, and those from `north`, where two nodes lost a third of their time to the host.
From the 45th to the 210th second it was one generator, which lost 42%: its p99 was 5.5 s, and that of the other eight 480 to 630 ms. From then on it was the hot file's node.
A client has three operations in hand, so once those all wait for that node, its other files wait too. That is how 3% of the load stops a region.

## Every run

| | Build; cores | Offered | Landed a second | p99 | What happened |
|---|---|---|---|---|---|
| A | `5521866d`; 96 | 30,000 for 70 s | 12,621 | 48 s | Trials took 17 of 48 busy cores: cause 1 |
| B | | 18,000 for 60 s | 18,040 until profiled | 389 ms | Profiling tipped it |
| C | | `fleet` at 9,000 for 60 s | 8,096 | 30 s | 4,130 µs an operation. One node that lost 36% put `west` behind. |
| D | | 14,000 for 190 s, with `west` cut off for 60 s | 13,187 | 300 to 440 ms in the others | The heal took all regions down to 1,250 for seconds. The backlog was not gone 108 s later. |
| E | `99bd427d`; 96 | 30,000 for 70 s | 18,938 | 35 s | 2,600 µs an operation. `ogv` got 55% of the machines, the tunnel 23%, and the host 5%. |
| F | The same; 192 | 30,000, stopped after 10 minutes | 30,000 for 6½ minutes, then 14,000 | 436 ms in the first | It collapsed after the crash, power cut and freeze: cause 2. Our wiping of a disk was wrong, so that node stayed down. |
| G | | 30,000 for 70 s, after F | 29,572 | 22 s | All that F and G acknowledged was found in every region. With the node down, the digests could not be compared with the replay. |
| H | `ca33ac3f`; 192 | 30,000, stopped after 21 minutes | 29,991 for 18 minutes, then 23,000 | 3.5 s; 635 ms at best for three minutes | It came through all five faults, and rebuilt the disk in 157 s. Causes 3 and 4. About 3,000 decisions failed, by a bug that is mended. |
| I | `106bb994`; 192 | 30,000, stopped after 15 minutes | 30,000 for 11 minutes, then 20,500 | 416 ms at first; 1.1 to 14 s around the faults | The disk was rebuilt in 225 s. `east` then fell behind: cause 5. |
| J | | 22,000 for 10 minutes, after I | About 17,000 | Minutes | Every node stalled for 10 to 60 s: cause 6. It never recovered. Our profiler took a fifth of each node in the last three minutes. |
| K | | 22,000 for 13 minutes, with new clients | 22,000 | 668 ms | From about 48 to 73 million operations, beside 64,000 to 72,000 open conflicts. No backlog, and no fault. |
| L | `b244cfde`; 192 | 30,000, after all nodes were restarted | Under 2,000 | Minutes | Our script started one node before its old process had ended, so it stayed down. Its group's other seats stayed `recovering`, and no change to several files landed. Those took up every client's hands. |
| M | | 30,000 for 6 minutes, with that node back | 25,548 | 88 s | It ended with 86,303,799 operations. 3,370 µs an operation, of which watchers' replays took 545. Since J, the balancer had left `east`'s shards on five nodes, and one of those lost 56% to its host. |

After M, every operation whose acknowledgement the generators had recorded was found in every region, and each region's digests were those of a full replay. We killed the generators of I to L, so their last 5 s are not in that record.
All these runs took 540 core-hours.

## The causes

All are of one kind: work whose cost follows the rate or the delay, and which adds to the delay. A small cluster hides them, as its rate is low.

| | Cause | Cure | What that gained by itself |
|---|---|---|---|
| 1 | A trial that had taken over 250 ms was made again on what had changed meanwhile. For that, the view listed every changed file of the repository. | It looks at the claim's own files, and at those that contend for a path. | From A to E: trials fell from 1,225 µs an operation to 13, and the rate rose by half. |
| 2 | When a node failed, each of its watchers had its files replayed, to learn what it had missed. Those who waited for that fell out of their mailbox, and needed it again. It took 43 cores. | The watcher's node asks the views for the notices that they have kept, in any region. | Not run alone. H had no such replay after its faults. |
| 3 | After a restart, a node read every file that had changed while it was away, in search of late edits. For about 100 s, changes to several files waited 2 s for it. We inferred this from the times and the code. | It reads only files that have a conflict. | Not run alone. In I the p99 was under 500 ms again 10 s after the first restart. |
| 4 | The load leaves 25 to 40 conflicts a second open, as its authors do not act when their decision is displaced later. With 54,000 open, searches for conflicts at past cuts took a fifth of all nodes' time. They were probably late deciders' searches by id. | [The search looks only at files that were contested at that cut.](finding-a-conflict-that-has-gone.md) | Not run alone. `peer_conflicts` still took 130 µs an operation in M. |
| 5 | A decision on the hot file reads it as the held author had. Without a version in memory, that replays it from a checkpoint: 11 to 123 ms, and more the later it is. | [Readers share one replay, which is kept,](a-file-with-old-conflicts.md) and a busy file has more room for versions. | Not run alone. In M such a read took 1 ms, beside more open conflicts. |
| 6 | The cure for 2 scanned all of a view's notices since the watcher's cut, under one lock. Every node sat at exactly one core, with its threads blocked and no disk in use. We inferred the place from that, and had no profile of it. | Notices are indexed by whom they are for. | Not reproduced |

## Wrong guesses

- We expected the flat profile of one machine, only larger. At full size, one function had a third of it in three runs of four, and a different one each time.
- We took the stall of J for the self-audit, which ran at about that time. A digest of 42 million operations beside the load then took 25 s and stalled nothing. That does not quite clear the audit.
- We took cause 4 for the load's list of all conflicts, which was 0.3%.
- We thought of making the load's authors decide again, which would end cause 4. Real agents will also leave conflicts, so the load is as it was.
- Sampling call stacks on every node costs up to a fifth of each. It tipped B, and spoilt the end of J.

## What stands in the way

- **96 cores.** `ogv` gets about 55% of such machines, so an operation would have to take 1,500 µs at 80 million. It takes 1,640 on a new cluster, and [no stage holds the gap](a-ledger-of-the-nodes.md).
- **The hot file has one node in each region,** which needs three to five cores. If its host takes a fifth of its time, the region's p99 is seconds.
- **A watcher's catch-up is still a replay if no view has its notices,** and it is tried again until it ends. In J, that kept a third of the nodes' time for as long as the clients lived. New clients then landed 22,000 on the same data.
  In M it was the dearest call again, with 866,000 put off. We did not find why no view had the notices there: the views were young, and shards had moved.
- **The balancer can make things worse.** After J, three of `east`'s nodes had no shards, and the one with the hot file had 64 in place of 32.
- **The p99 beyond the round trip** was 198 ms for one file when calm, against 60. The hosts took 11% of the machines' time, and we could not tell that apart.

Not run: `fleet` on 192 cores, a partition on the later builds or with `regional` placement, 60,000 a second, and 1,000 nodes.

## The next questions

3. Does the code with all six cures hold 30,000 from an empty cluster to 80 million, through the five faults? It has only run on a cluster that earlier builds had left behind. The hot file's node needs up to five cores, so the machines keep eight.
4. What do `fleet`, a region's partition and a backup cost on such machines?
