# The last full runs

These go on from [where the time goes](where-the-time-goes.md), with its method. Machines have eight cores.

**Result. The aim is missed.** The best run, T, landed 30,000 a second for 22 minutes on 384 cores, through all five faults, with a p99 of 791 ms. So it never *held* by the bound of 500 ms. Then it fell behind for good.

## The questions

Each was written down before its run.

| Run | Question |
|---|---|
| N | Does the code with all six cures hold 30,000 from an empty cluster on 24 machines? |
| O | The slowest node sets its region's pace. Do twice as many leave each enough room? What do a backup and a partition cost? |
| One machine | What fills the cache of tracks? How long does a restore of 10 million take? |
| P, Q, R | Do 24 hold once the balancer relieves slow ones, and versions leave room for tracks? What do `fleet` and a `regional` partition cost? |
| S, T | Do 48 hold to 80 million, with the release's code? |

## Every run

No answer was wrong in any. Only T ran to its end and was compared with a replay.

| | Build; machines | Taken by hosts | What happened |
|---|---|---|---|
| N | `065fe9e0`; 24 | 19% | Behind from the start, at 27,100 over four minutes. Four nodes lost 40 to 50%, and their doors set the pace of a cluster that was a third idle. |
| O | The same; 48 | 18% | 30,000 for 9 minutes, with a p99 of 692 ms from the second on, and three backups beside it. After `west` was cut off for 60 s, its backlog of 600,000 drained at 5,000 a second. Half was left when cause 7 tipped the run. |
| P | `e9c98a63`; 24 | 10 to 16% | 29,700 over 11 minutes, through the five faults. It did not collapse, and no watcher needed a replay. From the first fault on, a backlog of up to 420,000 stayed. Moving shards took 3 to 10 cores for a minute or two. |
| Q | The same; `fleet` at 12,000 | 17% | All landed, with a p99 of 21 s. One node lost 52%, and two generators ran out of their 20,000 sockets. |
| R | The same; `regional`, 15,000 | 14% | A p99 of 473 ms while calm. The heal stopped all landings for 2 to 4 s, and halved the rate for 25 s. Of a backlog of 200,000, 10,000 were left after two minutes. |
| S | `04593fe9`; 48 | 13 to 15% | 30,000 for 7½ minutes, then about 22,000: cause 8. Before it we left out the four machines that had lost most. |
| T | `b60e2371`; 48, as they came | 10 to 13% | 29,996 from the 15th to the 1,320th second. Then cause 9, and 24,100 in the last 5 minutes. 10,847 operations failed, most as overloaded, and 5.4 million were never begun. It ended with 81.6 million operations. Every region's digests equalled a full replay, and each had all 67 million whose acknowledgement was recorded. |

In Q, one change of 169,042 was counted as half applied. It was in a second when its generator had no sockets left, and the probe took a file that it could not read for one that was unchanged.
We mended the probe, and infer that this was the cause. T had none.

All these runs took 844 core-hours. The restore was not timed: one machine had no room for it, and we gave the next one back at 9 million to start P.

## The table

This is T from its 15th to its 160th second. The limits are counted as before.

| | Measured | The limit |
|---|---|---|
| The nodes' processors, at 29,979 a second | 87 cores, or 2,900 µs an operation | 4.5 cores |
| Of that, [looking for a move's other end](a-move-in-two-changes.md) | About 10 cores | None, if the author's node knew |
| The tunnel | 41 cores, for 10 packets an operation | 7.5 cores |
| Written to disk | 410 MB/s | 110 MB/s |
| A landing's p99 | 533 ms | 200 ms |

| Share of a machine's time | Computing, in `ogv` | Its system calls | Sending, in the tunnel | On disk | Taken by its host | Idle |
|---|---|---|---|---|---|---|
| The median of the 48 | 18% | 6% | 11% | 1% | 10% | 56% |
| The fifth least idle, at 90% of them | 18% | 6% | 9% | 0% | 31% | 35% |
| The least idle, which has `west`'s hot file | 30% | 9% | 8% | 0% | 31% | 22% |
| That one from the 16th to the 22nd minute | 56% | 11% | 11% | 0% | 2% | 20% |

An operation costs about a third more on 48 machines than on 24, as packs and searches go to each node of a region.

## The causes

| | Cause | Cure | What that gained by itself |
|---|---|---|---|
| 7 | The node with the busiest project spent 45% of its time on making tracks again. On three nodes we dumped the full cache: old versions had 77% of it, and the tracks in it had fallen from 45,000 to 10,000. | [Few versions while the cache is tight](what-old-conflicts-cost.md) | On one machine, from 64 reduced patches an operation to 2. |
| 8 | The fix of a lost line had a keep read its rival's log. Each search goes to every view of a region. It took 38 of 128 busy cores. | [One short page, as a rule](a-move-in-two-changes.md) | From S to T: 15 cores in the same minutes, and the run came through the faults. It still took 26 to 30 while deciders were late. |
| 9 | Reads of the past. In T's 27th minute, the three busiest nodes that we sampled spent 34 to 38% of their time on checkouts at past cuts. A hot file's node spent 44% on reads, half of it on taking edits back. About 95,000 conflicts were open when it tipped. | None | |

We sampled those nodes five minutes after T had tipped, so cause 9 is what kept it behind. What tipped it is not known.

## Wrong guesses

- We took the thrashing nodes of O for those with the hot file. They had the busiest project.
- We judged the cost of cause 8 on one node, where a search is one call. It was 41 calls on 48.
- We expected its cure to leave a quarter of the cost. It left about half.

## What stands in the way

- **A checkout takes back every edit since its cut, file by file.** Ten a second cost 0.5 cores at first and 3 after 20 minutes, and over half of that falls on a few nodes. The load asks for cuts up to five minutes old, and versions are the first thing that a full cache drops.
- **The busiest project and the hot file each have one node in a region.** Those were at 65% of their machines while the median was half idle. More machines do not help them.
- **The load leaves 40 to 80 conflicts a second open,** and reads of all a file's conflicts follow that number. They took up to 2.8 cores of one node.
- **A move of shards reads all history again,** so the balancer's relief comes late and costs most when there is least to spare.
- **The hosts.** With a tenth of the time taken on average and half from some machines, the p99 was under 500 ms only for seconds at a time. We could not tell our own share of that tail.
