# The full runs of 0.7

These go on from [the last full runs](the-last-full-runs.md), with [the true loads](true-loads.md) and the method of [where the time goes](where-the-time-goes.md).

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

**It landed all 30,000 a second for 32 minutes, through the five faults, and then fell behind.** Earlier runs on 192 cores had lasted 11 and 18. Its p99 was never under 500 ms for a whole minute, so it did not *hold*.

| Seconds | Landed a second | p99, ms | The nodes' cores | Reduced patches an operation | Open conflicts | Caches, GiB |
|---|---|---|---|---|---|---|
| 0 to 300 | 30,007 | 827 | 61.3 | 12.9 | 9,000 | 70 |
| 760 to 895 | 29,995 | 565 | 66 | 12.2 | 26,000 | 133 |
| 1,260 to 1,560 | 29,996 | 750 | 69 | 13.6 | 53,000 | 168 |
| 1,620 to 1,920 | 30,000 | Up to 19,800 | 73.0 | 13.3 | 70,000 | 187 |
| The last 300 | 24,089 | 118,000 | 83.6 | 17.6 | 84,000 | 205 |

It ended with 84,613,174 operations and the same digests in every region. No answer was wrong, and no change was seen half applied. 1,728,094 operations were never begun, all at the end.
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
