# The full load on separate machines

## The questions

One machine does not land 30,000 operations a second, and its disk does not hold three regions' history. So only separate machines can answer these:

1. How many cores hold `peak` at 30,000 a second on 1.5 million files?
2. Does that last to 80 million operations, through a crash, a power cut, a freeze, a slow disk and a lost disk?
3. What does a region's partition of 60 s cost at that load?

Eight machines a region are the fewest whose disks hold the history. [With two cores each](first-run-on-separate-machines.md) they did not hold 5,000 a second, so these runs begin with more.

## The machines

There were 24 nodes, with 1.5 million files and round trips of 60, 100 and 150 ms. *144 cores* means eight, six and four a node in the three regions, with six generators. *192* means eight everywhere, with ten.
The builds had frame pointers and no link-time optimisation. Packs were on the disk whose unsynced writes a power cut drops. Views did not fit there, so a power cut was only a crash for them.

In every run, the host took 20 to 60% of the time of two to seven nodes, and not always of the same ones. No machine was replaced for that.

## Every run

Each was made once. No answer was wrong, and no change was seen half applied.

| | Build; cores | Offered | Landed a second | p99 | What happened |
|---|---|---|---|---|---|
| A | `66f22663`; 144 | `peak` at 30,000, 50 s | 12,532 | 37 s | 28,000 for five seconds. Then it fell, with half the cores idle. |
| B | | `peak` at 18,000, 45 s | 16,980 | 11 s | 3,180 µs an operation. 47 changes were not done 20 s after the end. |
| C | | `peak` at 10,000, 14 minutes, five faults | 9,999 | 442 ms while calm | It held through each fault. At 715 s one region fell behind for 55 s, for no known cause. Its 12.5 million operations equalled a full replay in every region. |
| D | `2c3c2c61`; 144 | `peak` at 30,000, 45 s | 29,658 | 1.4 s, and rising | Nothing failed. 69 cores were busy, at 2,288 µs an operation, and 7% of edits were held. |
| E | | `fleet` at 15,000, 45 s | 8,738 | 28 s | It tipped over after six seconds. One edit was counted as displaced late, which is not explained. |
| F | | `peak` at 24,000, 150 s, one region cut off for 60 s | 20,944 | 1 s in the other two | It began with E's open conflicts, at a p99 of 1.5 s. The backlog was still there 65 s after the heal. |
| G | `2c3c2c61`; 192 | The same with `regional` placement, at 20,000 on 500,000 files, 125 s | 13,851 | 50 s | Its p99 was 1.3 s and rising before the partition. At the heal it landed almost nothing for six seconds, and then 10,000. 5,208 edits were displaced late. |
| H | `8c902dec`; 192 | `peak` at 30,000, stopped after 85 s | 28,500 for 35 s, then about 9,000 | 36 s | Seven nodes had lost a fifth to two fifths of their time to the host. |
| I | | `peak` at 20,000, 54 minutes, seven faults | 19,860 | 90 s | [Below](#to-80-million) |
| J | `e3294cd3`, with more threads in the generators; 192 | `peak` at 30,000, stopped after 85 s | 27,384 | 15 s | [Below](#was-it-the-generator) |

## What they showed

| Run | Finding | What was done |
|---|---|---|
| A, B | One slow node put calls off for ten seconds while it had idle cores, and its whole region fell to a fifth. | [Load leaves a slow node](slow-nodes.md). |
| A, B | Changes to several files queued behind each other. | [A stale one ends at once](look-by-votes.md). |
| A, D | Watchers' catch-ups replayed the hot file, for a quarter of its node's time. | [Mended](cost-of-a-held-edit.md). H's profiles no longer show it. |
| C | At 10,000 a second, 47 cores were busy, and at 18,000, 55. So most of the cost is a constant: packets, wake-ups and syncs. | [Fewer packets](many-nodes.md). It is still the largest part. |
| E | Lists of conflicts took 1,894 µs an operation, a third of every node. | [They look at fewer files](cost-of-a-held-edit.md). `fleet` was not run again. |
| H | Nodes that fell behind took no work, their load went to the rest, and those fell behind in turn. Then every node was busy at a third of the rate, with a flat profile. The dearest call was `peer_conflicts`. | Nothing |

D and H differ in both their build and their machines, so they do not say whether the later build is worse at 30,000.

The loop that is left is the one [on one machine](rate-on-one-machine.md): delay makes more edits stale, and a held edit costs about ten calls between nodes. Admission does not stop it, since it goes by queues and not by the share that is held.

## To 80 million

Run I met a crash, a power cut, a freeze of 8 s, a slow disk and a lost disk between its 5th and 11th minutes, and another power cut and freeze at 44 and 46. It ended with 81,572,773 operations, and the same digests in every region.
A full replay in ten parts, which took 6.5 hours of processor time, then matched every region. The count of operations covered all that were acknowledged, but they were not looked up one by one.

| Stretch | Landed a second | p99 |
|---|---|---|
| The first minute | 19,945 | 362 ms |
| The first 15 | 19,992 | 1.4 s |
| Minutes 15 to 35 | 19,984 | 3.6 s |
| The last 5 | 19,378 | 135 s |

So it did not hold: the p99 was under 500 ms for only 27% of the time. From about the 41st minute a backlog grew, to 437,000. In the last 5 minutes the hot file landed 323 of its 667 edits a second, and 93,000 conflicts were open.
1,223 operations were not done by the end, and 58,000 other calls failed. The nodes kept 70 cores busy, at 3,535 µs an operation.

We do not know what began it. Two generators were already full, and one of them had two thirds of the backlog. On the hot file's node, spelling out conflicts for readers had grown to 15% by the 36th minute.
Run J shared the pool of hosts from the 42nd minute to the 45th.

## Was it the generator?

Late in I, each generator's two threads were 82 to 99% busy, on machines with six idle cores. Its number of threads had been chosen on one machine, where an operation costs it half as much.
In the two stretches of I that we examined, the long waits were nearly all at two of the ten generators. H gave each thread the same rate. So does 30,000 hold with more threads? That takes another set of such machines.

It does not. In run J, on 192 cores, each generator had eight threads that were half busy. In 85 s it landed 27,384 a second, and the p99 rose to 31 s, so we stopped it. It did not fall as H had.
Nearly every node was at 4 to 4.8 cores, and 9.7% of edits were held. No node in any run went much past five of its eight cores: the tunnel took over one, and 1.5 to 2 stayed idle. We did not find out why.
