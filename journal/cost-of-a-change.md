# What a change to several files costs

## The problem

[Nodes drive claims](witnesses.md) now, and that had never been under load. `peak` and `fleet` gave right answers on it, with no half change, but cost more than 0.3.
These are single runs of three nodes and the generator on three cores of a busy machine, with round trips of 60, 100 and 150 ms. The new build also ran under a profiler, and had no link-time optimisation. Trust the counts, and not the times.

| For each operation | `peak` at 700, 0.3 | Before this | `fleet` at 500 with `--lock-share 1`, 0.3 | Before this |
|---|---|---|---|---|
| Nodes' µs | 1,710 | 2,140 | 2,560 | 2,920 |
| Calls | 3.1 | 3.1 | 4.2 | 3.9 |
| Operations saved | 1.12 | 1.24 | 1.17 | 1.30 |
| Bytes of a region's disk | 1,490 | 2,450 | 1,460 | 3,300 |
| p99 of a change, in round trips | 9.8 | 17 | 12 | 14 |

To see a change alone, a throwaway build of the generator made every operation but the hot file's a change, at 120 a second. One took 9,800 to 10,500 µs, 9 calls, 220 ms at the median, and **20 kB of disk**.
Of that, 2.6 kB were its packs, 5.7 the view's log, 4.5 its table, and 7.8 its stash.

## What each step gained

The steps were run together. Each has its own functions and files, so its gain is read from those, in samples of the profile and in bytes.

| Step | Before | After |
|---|---|---|
| **A change and its attempt are one patch** (`Role::Attempted`). Links on each track | 3 | 2 |
| Catching files up, of 13,000 samples | 2,311 | 1,859 |
| Logging links, and the rows of sets | 552 | 427 |
| The stash; the log, in kB a change | 7.8; 5.7 | 0.01; 3.9 |
| **The log's rows of a change** name their place once, and have a filter. Samples | 288 | 176 |
| The table in kB a change, with the first step's shorter rows of sets | 4.5 | 3.1 |
| **A look at a past cut takes the name track from memory,** if that has no later link. With the lock file, of 20,000 samples | 1,733 | 708 |
| All: samples; with the lock file | 13,002; 20,103 | 12,030; 17,966 |
| All: kB of disk a change | 20 | 7.3 |

The stash was the surprise. A file is stashed once loading it takes three links, and the listings on its two tracks took every file of every change past that.

The lock file's name track is long because every change that read it before it was firm keeps its name. Each conflict that was read at a past cut reduced all of those again.

On the whole loads, one more run of each, with no profiler and with others' work of that day, shows the gain in disk. Any gain in processor time is within the noise.
The figure for disk varies by a quarter between such short runs.

| For each operation | `peak`, 0.3 | Now | `fleet`, 0.3 | Now |
|---|---|---|---|---|
| Nodes' µs | 1,740 | 2,090 | 2,760 | 2,940 |
| Bytes of a region's disk | 1,190 | 1,350 | 1,760 | 1,780 |
| p99 of a change, in round trips | 7.7 | 9.8 | 8.7 | 9.0 |

### One patch for two operations

The attempt follows its change in one pack, so no cut has one without the other. But a change that was sent to two nodes comes twice, each time with another attempt. So a repeat is no longer nothing:
its attempt counts, and a rewind takes that back. The view's sampled replay dropped repeats, and so took sound views for damaged in 5 of 60 runs of the simulator. The view's random histories had no
attempts at all. They have now, and they found that too, and that a search listed a copy of a change which its cut did not have.

## Not done

| Idea | Why not |
|---|---|
| A mark in place of the edit that keeps a name | All work on those edits was 5% of a change, by a rough reading of the profile and before a third of their links went. They have fates, rank and a place in digests, so a mark needs a second form of name track. |
| Rivals by slot | The walk over pending claims is 0.8% with the lock file at about 130 changes a second. It grows with their square, so it may matter at ten times that. |
| Trials without tracks | An image answers them already, unless the file is contested. Trials are 2 to 3% in all. |
| Claims and steps only to their files' shards | A driver, its witnesses and its rivals' drivers wait on their own views for an attempt to end, whatever their shards. Not measured on more than three nodes. |

In a later profile of `peak`, all that is particular to changes was about an eighth of the nodes' time: the driver with its trials 3.7%, the rows of sets 1.9%, name tracks about 2%, and signing 0.6%.
Their files are a third of all that are changed. An edit that keeps a name cannot go only to its file's shard, since every node needs to know whether a file is firm to say who has a path.
An attempt's row could borrow its change's members, for about 10 bytes an operation. But those name the links of one copy of the change, and a second copy would lead its step to the wrong attempt.

## How far it is from the roofline

Six files at the floor of about 100 µs an edit, and two more signatures, make about 800 µs. A change takes twelve times that at this low rate, where little is batched. What is its own is small: trials 2%,
the driver and the witness 3%, and the rows of sets and of the log 3%. The rest is what any edit pays for each file, and the conflicts of the 8% that are held.

The lock file's full rate was not reached: 160 changes a second filled the three cores, a third of them with the generator. There the largest costs are reads of conflicts at past cuts, which rewind its
track, and sending its text: 600 kB a change.

## When the lock file overloads a cluster

`fleet` with `--lock-share 1` once fell to 2,404 of 3,000 a second, on a busy host. Offered 2,200 a second on eight shared cores, it shows what grows with the delay, and so feeds it:

| Cost | Cure | Share of the nodes' samples |
|---|---|---|
| A read at a past cut replayed the lock file's name track, which has a link for every change that read it before it was firm | The track in memory is rewound, from one of its earlier versions, as content is | 2.9% to 0.5% |
| A late decider sought a change's closed conflict in every file that had been contested since | The index remembers the files of closed changes too | All lists and searches, with their part of the first row: 6.2% to 2.7% |
| Each notice decoded its change's whole row, which is quadratic for a wide change | It reads the row's first fields | 1.8% to 0.2% |

One loop is the load's own. The later a change, the likelier it is held, and each held change costs its client a decision over all 30,000 lines: 29% of the generator's samples in that run.
The search for twins was a sixth of that, and hashed every line. It now passes most by their length and one byte. The rest still follows the size of the file.

## Where the disk goes

Counted as they were written, with `peak` at 1,200 on three nodes, in bytes an operation. A region's disk grew by about 1,700.

| Part | Bytes | Of which for changes |
|---|---|---|
| Packs | About 600 | Attempts and their steps: about 45, by their fields |
| The view's logs: edits | 390 | Edits that keep a name: 7 |
| The view's logs: what comes before the edits | 240 | First links 93, steps 68, listings 13 |
| The view's logs: checkpoints | 150 | |
| The table | 265 | Sets 53, landings 29 |

So all that is particular to changes is about 310, and no trimming of it alone brings the whole back to 1,400. The larger lever is that the view stores each edit a second time.

| Step | Gain |
|---|---|
| A step names its attempt by the offset of the link that came with it | Its link takes 35 bytes in place of 58. With the third row, steps take 35 bytes an operation in place of 68. |
| A change's links on name tracks name it and its attempt by the first of them, as they share one log. Every node of a region has those. | 65 bytes in place of 109, or 15 an operation on each node |
| A step on a change itself is logged on no track | In the first row's count |
| A view with no row of a change in its log keeps no note of where it landed | None on three nodes. By reasoning, 4 of 10 such rows with eight nodes a region. |

The first two can cost a cold load one more read for each such link. Links of content could point to the log of names too, for about 30 more bytes. That would be a read far from the rest of the file, so it was left.
