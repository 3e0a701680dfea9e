# The full run, and why it is missed

## The aim

30,000 operations a second on 96 cores until the graph holds 80 million, with a crash and a lost disk. That takes 42 minutes,
so each attempt had to be judged early. None reached it. `docs/performance.md` has the last one's figures.

## Choosing the machines

| Servers | Result |
|---|---|
| 18 × 2 cores, 150,000 files, `62a4f63` | 10,000 a second used 1.5 of each machine's 2 cores. At 20,000 under half of the busiest region's operations began. |
| 12 × 8 cores | Overloaded from the first second at 26 to 32 busy cores of 96, with either placement. We did not profile it. Each machine's tunnel has one thread, and each node had to send about 160 MB/s. |
| 24 × 4 cores | Holds the rate at first, and was kept. |

Eight machines in each region was a mistake: with traffic at 50:30:20 the first region ran at 65 to 80% and the third at about 50%.

## Four attempts

| Commit | Held for | What ended it | What we did |
|---|---|---|---|
| `e80b322` | 400 s | Lists of conflicts at an exact cut: 27% of every node | `Contested`; see [the hot file](hot-file.md) |
| `7548f13` | 350 s | p99 rose from 160 ms to 1 s with a third of the cores idle, as checkouts reached back further. A listing read each renamed file from the log once for every path it had had, with the view locked. The load also put new files inside the checked-out project, which grew past its 500 files. | Remember names within a listing; bound the work under one lock; fix the load |
| `0c528da` | 235 s | One generator lost 16% of its time to its host, its region lagged, and the hot file ran away to 29,000 conflicts. We had just started 1,000 more nodes nearby. | Authors withdraw a backlog in one decision; run nothing beside it |
| `e367698` | 490 s | The rebuild of a lost disk, and then steady decline: 24,000 a second during the rebuild, 19,400 at the end | Nothing yet |

The second cause was inferred from the code and the timing, and not from a profile.

## Where the time goes

A node of the busiest region, early in the last run, as shares of its four cores:

| Idle | Tunnel and kernel threads | Answering clients | Writing to their sockets | Cutting feeds | Applying | Settling | Signatures |
|---|---|---|---|---|---|---|---|
| 28% | 17% | 14% | 7% | 4% | 4% | 3% | 2% |

The profile is flat, and the floor is not the problem: signatures are 2%. A node handles some 45,000 interrupts and 90,000 context
switches a second, and sends 80 MB/s, because a whole-file read grows with the number of edits that have live lines in it.

We did not profile the decline. By then each view's log was 7 GB and its cache of 4 GiB was full, so the likely cause is that a miss
replays a chain of a hundred patches from pages that are no longer in memory. The same decline shows on one machine
([the baseline](baseline.md)), which is the cheap place to find it.

## What would close each miss

| Miss | Next step |
|---|---|
| Rate as history grows | Make a cache miss one read: keep evicted files as compressed checkpoints in memory, or write a file's recent patches together. A cached file weighs 20 to 27 KB for 7 KB of text. |
| 36 cores; 120,000 a second | Send fewer bytes and messages: read back only what changed since the client's token, name authors by number, and push one feed for all groups in place of a pull for each. |
| p99, and the stall at a crash | They follow from running at 70% or more. Background work (settling, commits, digests, rebuilds) also has the same priority as requests, and a restarted node takes its full share of reads with a cold cache. |
| Overload | Refuse new work by the delay in a node's queue, ahead of read-backs and decisions. Slow writes are also hedged into second copies just when there is no room: one faulted run stored 50,167 operations twice. |
| Disk | See [view storage](view-storage.md). |
| 1,000 nodes | During the import, leaders said that they were late, so most followers went to the stores, which rose to 5 GiB and stopped confirming writes. A store now reads 32 feeds at once at most, which has not been tried at that size. Followers should stay with a leader that is only busy. |
| `regional` p99 | See [placement](placement.md). |
| The heal | Measure it on a cluster that is below its capacity. |
