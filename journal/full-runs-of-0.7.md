# The full runs of 0.7

These go on from [the last full runs](the-last-full-runs.md), with [the true loads](true-loads.md) and the method of [where the time goes](where-the-time-goes.md).

**Result.** Run B landed all of 30,000 operations a second from empty to 81 million, on 192 cores and through five faults. None failed. Run A had fallen behind after 32 minutes, when hosts took over half of four machines.
Neither *held*, as the p99 was never under 500 ms for five minutes. A partition's backlog did not drain in time, and 1,000 nodes did not start. All these runs took 556 core-hours.

## The questions

Each was written down before its run. One machine neither lands 30,000 operations a second nor holds three regions' history, and 24 machines are the fewest whose disks do.

| Run | Question |
|---|---|
| A | Work on the past now has a budget, a watch needs no replay, and the hot file costs less. Do 24 machines of eight cores then hold `peak` at 30,000 a second, from empty to 80 million, through a crash, a power cut, a freeze, a slow disk and a lost disk? If not, which work grows, on which node? |
| B | A fell behind when hosts took over half of four machines. Clients now leave a slow node sooner. Does that build hold to the end, if the machines that lose most are left out beforehand? |
| C, D | With `global` and with `regional` placement, how soon is the backlog gone after `west` is cut off for 60 s at the full rate? |
| E | Do 1,000 nodes, which share those machines, land, agree and recover with all 9,420 clients? At what rate? |

## Method

Release builds with default settings ran on 24 virtual machines of eight cores and 32 GiB, eight in each region, with round trips of 60, 100 and 150 ms. Ten more such machines made the load, `peak` at 30,000 a second on 1.5 million files.
Their processors may differ twofold, and their traffic went through a tunnel that uses their cores. Each run was made once, from an empty cluster, with a new seed. `benches/hosts.py record` kept every node's metrics every 10 s.

| Fault | Second | How |
|---|---|---|
| A crash | 135 | A node of `east` was killed, and started 20 s later. |
| A power cut | 225 | The same in `west`, with the unsynced writes of its packs dropped. Its views were on another disk, so for them it was a crash. |
| A freeze | 315 | A node of `north` was paused for 8 s. |
| A slow disk | 385 | A disk of `east` was held to 100 reads and writes a second, for a minute. |
| A lost disk | 505 | A node of `west` was killed and wiped, and started 20 s later. |

## Run A

Its build is `eb0f3a2a`, and its machines were as they came. The hosts took 12% of their time.

**It landed all 30,000 a second for 32 minutes, through the five faults, and then fell behind.** Earlier runs on 192 cores had lasted 11 and 18. Its p99 was over 500 ms in every five minutes, so it did not *hold*.

| Seconds | Landed a second | p99, ms | The nodes' µs an operation | Reduced patches for each | Open conflicts | Caches, GiB | Taken by hosts |
|---|---|---|---|---|---|---|---|
| 0 to 300 | 30,007 | 827 | 2,042 | 12.9 | 9,000 | 70 | 13% |
| To 600 | 29,981 | 700 | 2,076 | 12.3 | 18,000 | 105 | 9% |
| To 900 | 30,003 | 565 | 2,190 | 13.0 | 27,000 | 134 | 9% |
| To 1,200 | 29,991 | 594 | 2,268 | 13.3 | 35,000 | 149 | 10% |
| To 1,500 | 30,011 | 819 | 2,330 | 14.1 | 48,000 | 165 | 11% |
| To 1,800 | 30,006 | 4,719 | 2,411 | 13.5 | 65,000 | 180 | 13% |
| 1,620 to 1,920 | 30,051 | 1,737 | 2,429 | 13.3 | 71,000 | 187 | 13% |
| To 2,220 | 24,089 | 85,459 | 3,471 | 17.6 | 82,000 | 205 | 19% |

It ended with 84,613,174 operations. Every region's digests equalled a full replay, and each had all 69 million whose acknowledgement was recorded. No answer was wrong, and no change was seen half applied. 1,728,094 operations were never begun, all at the end.
Nine failed: six were not confirmed in 120 s and two were unfinished, all after it had fallen behind. One was the load's own mistake, as the hot file shrank between two reads. That is mended.

| Around | p99, ms | Longest stall, s |
|---|---|---|
| No fault, seconds 10 to 130 | 737 | 5.9 |
| The crash | 1,221 | 5.6 |
| The power cut | 815 | 6.1 |
| The freeze | 643 | 3.3 |
| The slow disk | 1,360 | 7.8 |
| The lost disk, which served again after 172 s | 635 | 3.0 |

So a fault's stall cannot be told from those that the hosts cause all the time.

### The table

This is from its 720th to its 1,020th second, while it was calm. The load sets the pace, so the limit is given in cores and in the time of a request.

| | Measured | The limit | How the limit is counted |
|---|---|---|---|
| The nodes' processors, at 29,992 a second | 67 cores, or 2,221 µs an operation | 4.5 cores | [150 µs](a-ledger-of-the-nodes.md) for one signature, hash, compression and sync, applying in three regions, and the reads |
| The tunnel | 21 cores, for 6.2 packets an operation | 7.5 cores | The nodes send two packets, at about 125 µs each. |
| Written to disk | 420 MB/s | 110 MB/s | [1.2 KB](what-a-region-keeps.md) in each region |
| A landing: the median; the slowest 1% | 112; 573 ms | 60; 200 ms | One round trip to the nearest other region. A change to several files takes two, which from `north` are 100 ms each. |
| A decision: the median; the slowest 1% | 137; 877 ms | 60; 200 ms | The same |

| Share of a machine's time | Computing, in `ogv` | Its system calls | Sending, in the tunnel | On disk | Taken by its host | Idle |
|---|---|---|---|---|---|---|
| The median of the 24 | 28% | 7% | 11% | 1% | 8% | 43% |
| The third least idle, at 90% of them, which has `north`'s hot file | 37% | 8% | 9% | 1% | 19% | 26% |
| The second, which has `east`'s | 44% | 9% | 14% | 0% | 8% | 26% |
| The least idle | 31% | 8% | 9% | 1% | 31% | 21% |

Idle machines wait for requests, and a request mostly waits for the other region. The profile is flat: on two busy nodes, reducing new patches took 18%, applying packs 9%, and writing to sockets 5%.
Calls are about two fifths of the nodes' time. The dearest were reading back (4.7 cores), saving (4.3), reading (3.3) and reads between nodes (2.1). Checkouts took 0.4.

| Phase | Half of the ten generators were done | 90% | The last | Why it was last |
|---|---|---|---|---|
| Importing 1.5 million files | 20 s | 36 s | 36 s | `north`'s two, which are furthest away |
| Finding 69 million acknowledged operations in every region, beside the replay | 151 s | 162 s | 186 s | One of `north`'s, whose host had taken a fifth of its time |
| Replaying 85 million in ten parts | 444 s | 546 s | 569 s | The last three are those whose hosts had taken most. A part takes about half an hour of processor time, so eight cores could do it in 230 s. |

### How it fell behind

Nothing had grown much by itself. An operation cost 1.19 times as much in the last five minutes before it as in the first five. The hot file's nodes took about four cores, beside 34,000 open conflicts each. No watch needed a replay.

| From second | What the metrics show |
|---|---|
| 1,570 | A rehearsal. For 95 s the hosts took 40 to 56% of the hot file's node in two regions, and for a moment in all three. Hot edits waited up to 34 s. The cluster recovered by itself. |
| 1,890 | The hosts took 55 to 67% of three machines, and about half of a fourth. Two of those had the hot file. Clients left them, but with under three cores they could not keep applying, and lagged by up to 18,000 packs. |
| 1,940 | Watchers' gaps rose from 3 to 50 a second. Notices and their recall took up to 14 cores, most of it on the nodes that lagged. Some of that is probably the reducing of their backlog, charged to whoever asks first. |
| 1,960 | Claims formed a convoy. Those pending rose from 750 to 8,400, trials from 6,600 to 18,600 a second, and other calls between nodes from 9,000 to 51,000. Saving took 12 cores in place of 4.7. Clients' hands filled, and the rate fell to 21,000. |

We have no profile of those minutes. By the code, each word of a deferral wakes every waiting driver of its node, which would explain the cost of saving.

### Why the p99 is over 500 ms while calm

These are seconds 280 to 460, at a generator of each region whose host took little. Each cell has the fastest tenth, the median, the 90th and the 99th percentile, in ms.

| Region; its nearest round trip | One file | Several files |
|---|---|---|
| `east`; 60 | 80; 92; 150; 342 | 219; 268; 432; 1,360 |
| `west`; 60 | 77; 88; 123; 237 | 216; 253; 434; 893 |
| `north`; 100 | 120; 136; 279; 483 | 319; 420; 778; 1,278 |

Changes to several files are 7.8% of the load, and 12.8% of them took over 500 ms. That alone is the 1%. Even the fastest take 100 ms more than their two round trips, against 40 on three nodes.
We first took that for a third round trip. But it hardly grows with the distance, so it is more likely six waits for the feed's tick of 15 ms. The slow tenth have probably waited for a rival or been made again. Neither was measured.

## Run B

Its build is `54bf0331`, and each fault came 9 s later than in A. We took 44 new machines, kept each busy for 20 s, and left out ten that had lost much to their hosts. That hardly helped: the rest lost 11%, against 12% in A.
A's replay and runs C, D and E used the same pool of hosts during its first 20 minutes.

**It landed everything, for all 35 minutes.** No operation failed or was missed, no answer was wrong, and no change was seen half applied. It ended with 81,488,212 operations. Every region's digests equalled a full replay, and each had all 67 million whose acknowledgement was recorded.

| Seconds | Landed a second | p99, ms | The nodes' µs an operation | Reduced patches for each | Open conflicts | Caches, GiB | Taken by hosts |
|---|---|---|---|---|---|---|---|
| 0 to 300 | 29,938 | 16,515 | 1,968 | 12.9 | 14,000 | 71 | 13% |
| To 600 | 30,038 | 35,652 | 2,194 | 12.6 | 26,000 | 105 | 12% |
| To 900 | 30,002 | 631 | 2,240 | 13.2 | 26,000 | 136 | 10% |
| To 1,200 | 30,001 | 651 | 2,265 | 14.2 | 33,000 | 151 | 11% |
| To 1,500 | 29,998 | 602 | 2,251 | 12.3 | 42,000 | 166 | 10% |
| To 1,800 | 29,990 | 733 | 2,273 | 13.0 | 53,000 | 179 | 10% |
| To 2,100 | 29,997 | 4,145 | 2,298 | 12.9 | 63,000 | 192 | 11% |

**The long waits were at single generators.** From the 170th to the 460th second, one lost 57% to its host and had a backlog of up to 136,000. The p99 of the other nine was 844 ms over the first ten minutes.
In the last five, another lost 34%, and the other nine had 545 ms. No node put a call off then. We had not given the generators enough room for such hosts.

For those first nine, the longest stall was 2.7 s at the crash, 5.3 at the power cut, 8.6 at the freeze, 9.8 on the slow disk and 3.0 at the lost one, against 2.2 s before any fault. The lost disk served again after 187 s.

B does not show that what tipped A is cured. Nothing in its build acts on that convoy. We infer that it was spared because its hosts starved no group of nodes for as long.

## Runs C and D: a partition

The build is `54bf0331`, on the machines of A, each time on a new cluster. `west` and its clients were cut off from the 20th to the 80th second. **In neither run was the backlog gone by the end.**
The hosts took 19 and 20% of the time, and over 60% from some generators, so these say what happens with little room to spare. Both ended with equal digests, and no answer was wrong.

| | C: `global`, 30,000 a second | D: `regional`, 15,000 on 750,000 files |
|---|---|---|
| Landed a second while cut off | 19,714, of the 21,000 that the other two regions were offered | 15,108, with a p99 of 6.9 s. It had been 4.2 s before. |
| Just after the heal | 19,265 for 50 s. `west`'s nodes caught up on up to 410,000 packs in all, and the others' clients fell behind too. | 6,093 for 30 s. 51,000 conflicts opened, and their authors heard of them after a median of 48 s. |
| From then on | 33,529. The backlog fell from 1.17 million to 0.91 in a minute. | 13,890. The backlog stayed near 350,000, in `east` and `west`. |
| Failed | None | 21,082, all as `no_majority`. That is about the number of `west`'s changes to several files in that minute. |
| Displaced late | None | 35,263, as this placement allows |

In both, notices and their recall were the dearest calls after the heal, at up to 10 cores. In C, the cut-off nodes spent 3.6 cores on saves that could not end, and on calls among themselves.
D's nodes were half idle while its backlog stayed. We did not find what they waited for, and cannot tell it from the starved generators.

## Run E: 1,000 nodes

The build is `54bf0331`, with 41 or 42 nodes on each of A's 24 machines, all started within ten seconds. **No node served in three minutes,** so no load was made.

Each took under 90 MB, and the nodes and the tunnel kept half of most machines busy. Our layout had put all of a region's hubs on its first machine, which was full. That of `east` had 34,000 sockets, and had sent 7.5 million connection requests again, so most were being lost.
Another machine had 20,000 and 2 million. We infer that nodes dial far more peers than their hubs, and faster than the tunnel could carry. It was not tried with the hubs spread, or with the nodes started a few at a time.

## One machine

`54bf0331` took turns with `4a4bdc1e`, which has the old load. [Performance](../docs/performance.md#one-machine) has the figures. At 12,000 a second, the old build took 968, 884 and 937 µs an operation, and the new one 975, 910 and 934.
So the true load, which had cost 1,397, now costs what the kind one did.

The burst of `benches/collapse.py` ran once for each load. `peak` landed only 58% of an assumed capacity of 14,000, where 0.6 had landed 83 to 85% with the old load. That capacity was too high: offered it on those 50,000 files, the cluster landed 12,483.
Against that it is still only 65%. We have no profile of it, and did not run the old build in turn. The door and the load have both changed since.

## What stands in the way

- **The p99.** Changes to several files take 100 ms more than their round trips, and one in eight takes over 500 ms. The hosts add to that, and we could not tell the two apart.
- **A node that cannot keep applying.** Clients leave it, but watchers and claims still wait for it. In A, nodes that were left with under three cores lagged though they saved nothing.
- **96 cores.** The nodes keep 68 busy and the tunnel 21, and the profile is flat. It was not tried.
- **Room to catch up.** At the full rate, these machines landed at most a quarter more. A minute's partition then takes minutes to drain.
