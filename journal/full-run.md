# The full run

## The aim

30,000 operations a second on 96 cores until the graph holds 80 million, with a crash and a lost disk. That takes 42 minutes, and each
attempt failed in a way that no shorter one had shown. [Another page](figures-of-0.1.md) has the figures of the two that held.

## Choosing the machines

| Servers | Result |
|---|---|
| 18 × 2 cores, 150,000 files, `62a4f63` | 10,000 a second used 1.5 of each machine's 2 cores. At 20,000 under half of the busiest region's operations began. |
| 12 × 8 cores | Overloaded from the first second at 26 to 32 busy cores of 96, with either placement. We did not profile it. Each machine's tunnel has one thread, and each node had to send about 160 MB/s. |
| 24 × 4 cores, eight in each region | Held the rate at first. With traffic at 50:30:20 the first region ran at 65 to 80% and the third at about 50%. |
| 24 × 4 cores, as 10, 8 and 6 | Better while processor time was short. Only six of the first region have seats, so the others take [more shards](dealing-shards.md). |
| 10 and 8 × 4 cores, and 8 × 3 | Six disks of 24 GB cannot hold a region. But memory comes with the cores, and the third region needs as much as any: it reduces every edit, though it has a fifth of the reads. |
| 24 × 4 cores, eight in each region again | Kept, once packets were shared. Memory and disk are the same for every region, and they now run out before the cores do. |

These machines never showed under about 13% idle, however overloaded. A signature took 55 µs on them, against the floor's 23. Under a load that sleeps and
wakes, some lost 30 to 40% of their time to their host for minutes together, though none lost any under a load that only computes. So a slow machine cannot be
found before the run. For one we took the 24 of 100 that had lost least in earlier runs.

## The attempts

| Commit | Held for | What ended it | What we did |
|---|---|---|---|
| `e80b322` | 400 s | Lists of conflicts at an exact cut: 27% of every node | `Contested`; see [the hot file](hot-file.md) |
| `7548f13` | 350 s | A listing read each renamed file from the log once for every path it had had, with the view locked (inferred, not profiled). The load also put new files inside the checked-out project. | Remember names within a listing; bound the work under one lock; fix the load |
| `0c528da` | 235 s | One generator lost 16% of its time to its host, its region lagged, and the hot file ran away to 29,000 conflicts | Authors withdraw a backlog in one decision |
| `e367698` | 490 s | Cache misses, as files outgrew the cache: 19,400 a second at 33 million | [Files rest as flat buffers](view-storage.md#holding-the-whole-tree-in-memory) |
| `612fb05` | 1,050 s | The first audit put the hot file's node 8 s behind. Then 7,000 requests waited on it, each was woken by every batch, and it applied packs no faster than they came, even after a restart. 24,000 a second. | Wake a request only for its own pack; hash ahead of an audit; spare the hot file's node |
| `5311e85` | 1,240 s | Three faults, below. It was stopped at 61 million, having landed 28,000 a second in its last five minutes. | Each is fixed |
| `bec1916` | To the end | Nothing. But the smallest region's caches were full from about 35 million, its rebuild took 534 s, and a freeze stalled for 2.1 s. | [Shared packets](sharing-packets.md), [the thaw](silent-nodes.md#the-thaw), and a cache of 5 GiB |
| `04f1d4a` | To the end | Nothing | |

Not all of that last step is ours. The hosts of the last two lost almost no time to other tenants, and a node was 40% busy where the earlier profile, below, has 61%. No older commit was run on them.

The three faults of `5311e85`:

- **A node that was behind relayed its reads** from another region: 100 MB/s in and out, on the cores and the link that its feeds needed. So it stayed behind.
  A node with a cold cache did the same. Clients know who else has the file, so both now refuse.
- **A replaced machine built two views,** one for the layout in its folder and one for the layout that it learnt a moment later. It took 14.6 GiB and never caught up.
- **The audit waited ten minutes for that node.** By then the files hashed ahead had changed again, and more nodes had set out to audit. A digest at a cut reduces every
  file that has changed since, from the disk, so the longer it takes the more there are. It was still going 13 minutes later.
  Checkouts and audits now run at a low priority. `dee3104` lets only one node audit at a time.

All of these have one shape: being behind made the work dearer. A short run has nothing to be behind with.

## Where the time goes

A node with a seat in the busiest region, at 8 million operations, as shares of its four cores:

| Idle | Tunnel and kernel threads | Reads | Sockets and TLS | Applying | Settling and polls | Feeds and replication | Packing and syncing | Signatures | Checkouts |
|---|---|---|---|---|---|---|---|---|---|
| 39% | 16% | 10% | 5% | 6% | 4% | 6% | 4% | 3% | 1% |

That is about 95 µs for a read, 130 µs for an edit in each region, and 230 µs for a write. The top
of the profile is the first touch of memory: in `memmove`, and in the allocator's free lists.

At `bec1916` and 75 million, a node of three cores with 3 GiB of cache was 80% busy and read 8,700 blocks a second from its disk. Loading files that had left the cache took 13% of the machine, and checkouts 8%. With
5 GiB on four cores, the last run's median and p99 were the same at 83 million as at the start.

Checkouts grow with history until chains reach their steady length. At 60 million they took 11% of a node of the smallest region, and 6,000 disk reads a second.

## What did not help

| Tried | Result |
|---|---|
| jemalloc, tcmalloc and glibc, each on six nodes of one run beside mimalloc | 153 to 176, 162 to 185 and 170 to 220% of a core, against 170 to 188, in the two larger regions. Hosts differ by as much. |
| Two and three worker threads in place of four | No difference that we could see |
| Keeping freed memory for 10 s | Clearing pages went from 2% to 1% of a node |
| Whole-program optimisation | Nodes seemed 10 to 15% cheaper in one run, on other hosts. The last run used `deploy/build-tuned`, which adds a profile. |
| Rehearsing on a tenth of the tree, to age files ten times as fast | It showed the cache misses in 90 s. But it also has ten times the contention, so decisions were 24% of operations against 7%, and it misled us about the hot node. |

## Three surprises at full size

**A large file stalled the farthest region.** On one machine, 200 MiB beside the load cost the small writers 10 ms. On separate ones, the farthest region's p99 was 1.7 s. Local delays do not limit TCP's window, and real distance
does: chunks were saved at the pace of the 60 ms link, and piled up on the 100 ms one. Every other pack soon rested on them, so that region's views could apply nothing. We could have waited for all seats, which ties writes to a region that may be cut off,
or sent large packs on another connection, which does not help, as a stream is in order. Instead a writer lets large operations in at 2 MiB for each round trip to its farthest seat. The p99 meanwhile fell from 1,434 ms to 132, and the file takes 13 s where it took 7.

**A rebuilt view is larger.** In both runs that held, the rebuilt node filled a disk on which its neighbours had 2 to 4 GB to spare. In the second, its view came to 17.1 GiB against a neighbour's 13.5, with fewer checkpoints. By the code,
a patch sheds the parents of its operation's other files only if its own file is reduced up to that moment, which in a rebuild it seldom is. We did not confirm that, or fix it. Worse, a view that fails twice is taken for damaged, so the node threw away a sound one and began
again, twice. Keeping it would leave the store no room to vote, so neither is plainly right. No answer was affected.

**The replay ran out of memory.** Split fourteen ways on machines of 16 GiB, thirteen parts took 5 to 7 minutes, and the kernel killed the one with the hot file: the plain definition holds all 2.9 million of its edits. It passed on 32 GiB. We left it, since
the replay is worth having because it is plain.

## What would close each miss

| Miss | Why | Next step |
|---|---|---|
| 36 cores | The processor is nearly enough: they land 33,800 a second on a young repository. Memory is not. A region of five machines has 40 GiB, and wants 39 GB of cache and 19 GB for the rest by the end. It fell behind at about 17 million, we think from misses, though that was not profiled. The overload then took the remaining memory. Five disks would not hold the region either. | Keep names on only some nodes, since they cost each about 1 KB a file. Keep a resting file's chain in one place on the disk, so that a miss is one read and not dozens. Shrink the cache when memory is short. |
| p99 of 25 ms beyond the round trip, or 15 with `regional` | The median is already 18 and 15. Packs are 8 ms apart, feeds 4 to 8, and calls up to 3, which is what makes an operation cheap. The tail above it is slow hosts, most of all while a view commits. | Space them by the load, and so spend idle cores on time. Serve each shard from two nodes of a region, and hedge between them. That doubles the cost of applying. |
| A stall of 300 ms | 200 ms of silence, then a round trip each to prove the key, to read and to read back in another region | The same second node. It would also end the p99 of 317 ms during a rebuild. |
| The heal in 15 s | Views are level about 13 s after it. The region must then land 360,000 operations, and peaked at five times its usual rate. | Nothing cheap. |
| A restart in 5 s; a rebuild in 5 minutes | A start loads a row for each of 3 million files, and applies up to 25 s of packs. A rebuild applies all history, at about 140,000 operations a second, beside the load. | Copy a view from another region, if regions dealt their shards alike. |
| 1.5 GiB a core | Names and the cache, as for 36 cores | The same |
| 120,000 a second at the same cost | Every node takes every name and all 48 streams. Claiming paths was the third largest item of a node's own work. | Shard the names. |
| The same p99 on 1,000 nodes | A follower hears of a pack one hop and up to 4 ms later, and eight shared each machine. | Send a read-back to the leader. |
| 1 KB of disk | See [view storage](view-storage.md#getting-under-2-kb) and [old text](old-text.md) | |
