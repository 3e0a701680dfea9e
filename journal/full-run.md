# The full run

## The aim

30,000 operations a second on 96 cores until the graph holds 80 million, with a crash and a lost disk. That takes 42 minutes, and each
attempt failed in a way that no shorter one had shown. [Performance](../docs/performance.md) has the last one's figures.

## Choosing the machines

| Servers | Result |
|---|---|
| 18 × 2 cores, 150,000 files, `62a4f63` | 10,000 a second used 1.5 of each machine's 2 cores. At 20,000 under half of the busiest region's operations began. |
| 12 × 8 cores | Overloaded from the first second at 26 to 32 busy cores of 96, with either placement. We did not profile it. Each machine's tunnel has one thread, and each node had to send about 160 MB/s. |
| 24 × 4 cores, eight in each region | Held the rate at first. With traffic at 50:30:20 the first region ran at 65 to 80% and the third at about 50%. |
| 24 × 4 cores, as 10, 8 and 6 | Kept. Only six of the first region have seats, so the others take [more shards](dealing-shards.md). |

These machines never showed under about 13% idle, however overloaded. A signature took 55 µs on them, against the floor's 23. Under a load that sleeps and
wakes, some lost 30 to 40% of their time to their host for minutes together, though none lost any under a load that only computes. So a slow machine cannot be
found before the run. For the last one we took the 24 of 100 that had lost least in earlier runs.

## The attempts

| Commit | Held for | What ended it | What we did |
|---|---|---|---|
| `e80b322` | 400 s | Lists of conflicts at an exact cut: 27% of every node | `Contested`; see [the hot file](hot-file.md) |
| `7548f13` | 350 s | A listing read each renamed file from the log once for every path it had had, with the view locked (inferred, not profiled). The load also put new files inside the checked-out project. | Remember names within a listing; bound the work under one lock; fix the load |
| `0c528da` | 235 s | One generator lost 16% of its time to its host, its region lagged, and the hot file ran away to 29,000 conflicts | Authors withdraw a backlog in one decision |
| `e367698` | 490 s | Cache misses, as files outgrew the cache: 19,400 a second at 33 million | [Files rest as flat buffers](view-storage.md#holding-the-whole-tree-in-memory) |
| `612fb05` | 1,050 s | The first audit put the hot file's node 8 s behind. Then 7,000 requests waited on it, each was woken by every batch, and it applied packs no faster than they came, even after a restart. 24,000 a second. | Wake a request only for its own pack; hash ahead of an audit; spare the hot file's node |
| `5311e85` | 1,240 s | Three faults, below. It was stopped at 61 million, having landed 28,000 a second in its last five minutes. | Each is fixed |
| `6c03dc7` | HELD |

The three faults of `5311e85`:

- **A node that was behind relayed its reads** from another region: 100 MB/s in and out, on the cores and the link that its feeds needed. So it stayed behind.
  A node with a cold cache did the same. Clients know who else has the file, so both now refuse.
- **A replaced machine built two views,** one for the layout in its folder and one for the layout that it learnt a moment later. It took 14.6 GiB and never caught up.
- **The audit waited ten minutes for that node.** By then the files hashed ahead had changed again, and more nodes had set out to audit. A digest at a cut reduces every
  file that has changed since, from the disk, so the longer it takes the more there are. It was still going 13 minutes later.
  Checkouts and audits now run at a low priority. `dee3104`, after the last run, lets only one node audit at a time.

All of these have one shape: being behind made the work dearer. A short run has nothing to be behind with.

## Where the time goes

A node with a seat in the busiest region, at 8 million operations, as shares of its four cores:

| Idle | Tunnel and kernel threads | Reads | Sockets and TLS | Applying | Settling and polls | Feeds and replication | Packing and syncing | Signatures | Checkouts |
|---|---|---|---|---|---|---|---|---|---|
| 39% | 16% | 10% | 5% | 6% | 4% | 6% | 4% | 3% | 1% |

That is about 95 µs for a read, 130 µs for an edit in each region, and 230 µs for a write. The top
of the profile is the first touch of memory: in `memmove`, and in the allocator's free lists.

Checkouts grow with history until chains reach their steady length. At 60 million they took 11% of a node of the smallest region, and 6,000 disk reads a second.

## What did not help

| Tried | Result |
|---|---|
| jemalloc, tcmalloc and glibc, each on six nodes of one run beside mimalloc | 153 to 176, 162 to 185 and 170 to 220% of a core, against 170 to 188, in the two larger regions. Hosts differ by as much. |
| Two and three worker threads in place of four | No difference that we could see |
| Keeping freed memory for 10 s | Clearing pages went from 2% to 1% of a node |
| Whole-program optimisation | Nodes seemed 10 to 15% cheaper in one run, on other hosts. It takes nine minutes to build, and the last run did without. |
| Rehearsing on a tenth of the tree, to age files ten times as fast | It showed the cache misses in 90 s. But it also has ten times the contention, so decisions were 24% of operations against 7%, and it misled us about the hot node. |

## What would close each miss

| Miss | Why | Next step |
|---|---|---|
| p99, with either placement | An edit passes through six or more queues on four machines, each at 60% or more, and the slowest machine of a region sets its p99. At a tenth of the rate it is 32 to 52 ms beyond the round trip. A region with no slow host had 79 to 100 ms. | Have two nodes of a region serve each shard, and hedge between them after a few milliseconds. That doubles the cost of applying. |
| The heal | Views apply a backlog at three times the peak, on one thread, so they take 30 s to make up 60 s. The region's 1,884 clients, at 170 ms an operation, then gain only 5,000 a second on 360,000. Even with no catching up, and 135 ms, they would need 45 s. | Compress and index the next batch while this one is linked; let a client with a backlog have several operations in flight. |
| The stall after a thaw | A few writes went to the woken node and waited for its view, twice | Since `d8224c5` it refuses them. That was not timed with a freeze. |
| 36 cores | Every region reduces every edit, which is 16 cores in all before any read, and 18 tunnels take 9 more | Reduce an edit in one region only until it is read; send a read-back only what changed, which is a quarter of all bytes. |
| 120,000 a second | It landed 100,000 for ten seconds, and fell to 60,000 with 50,000 conflicts open. Every node takes every name and all 48 streams, and at four times the rate on the same tree the popular files contend. Nodes were at 80% with half their share of reads. Not profiled. | Shard the names. |
| 1 KB of disk | See [view storage](view-storage.md#getting-under-2-kb) | |
