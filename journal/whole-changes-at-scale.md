# Version 0.2 on separate machines

## The problem

The plan was to carry the peak on 36 cores, where 0.1 needed 96. Claims were to add 40 µs to an operation, and images, fewer calls and a new feed were to save 250.
Each part was built and measured alone, at a low rate. They first ran together on separate machines in the last hour of the work. [Performance](../docs/performance.md) has the results.

## What the runs showed

All are `peak` with 1.5 million files, on 24 machines of four cores, unless they say otherwise. Each ran once.

| Offered a second | Build | What happened |
|---|---|---|
| 30,000 | `2a47a32` | 22,000 in the first seconds, and about 5,000 after 40. The nodes were still 80% busy 90 s after the load had ended. |
| 15,000 | `2a47a32` | Held for 150 s, on 41 cores. Open conflicts rose by 7 a second, and we did not find out which ones nobody decided. |
| 20,000 | Pending claims found by id | 19,000 at first, and 13,000 after a minute. 245 operations failed. |
| 15,000, with faults | The same | It took a crash with a p99 of 1.3 s. A freeze of 8 s then began a fall to 2,000, which lasted to the end. |
| 8,000, with faults | The same | The same fall, from a p99 of 0.37 s with half the cores idle. The crash had cost 0.7 s. The nodes were idle again about a minute after the load. |
| `fleet` at 10,000, on 18 machines | `2a47a32` | 6,700 at first, and 3,600 after 40 s |
| `fleet` at 4,000, with 500,000 files | `2a47a32` | Held for 10 minutes, on 23 cores. The p99 was level for seven, and then rose. |

## Why an operation costs more

On three local nodes an operation takes 1,150 µs and 2.8 calls. On 24 machines it takes 2,700 µs and 5.8 calls. Version 0.1 went from 750 to about 980.
So most of the loss comes with the number of nodes. We have no profile with call stacks from there, and so these causes are inferred:

- A change to several files is tried on every node that has one of its files, and reads each back.
- Every client keeps a call open at each node of its region, to hear of its conflicts.
- Every node of a small region has a seat, so 24 streams made 2,600 packs a second, and each pack goes to every view.

No function of ours takes more than 1% of a node. The allocator takes 7%, and faults on new pages 7%. [The local profile](cost-of-the-peak.md) is as flat.

## Why overload feeds itself

A slow answer makes the author's read older, so more edits are held. A held edit takes about 16 calls, and a contested file is reduced twice, as an image and as a track.
That slows the answers further. The admission delay holds back only new reads. Decisions, notices and lists of conflicts count as work in hand, so nothing limits them.

One such loop was found and closed. A look for a conflict by its id read the set of every pending claim, on every node, and delay makes more of both. Those sets were near
the top of the first profile, and are now found by id. Another loop remains. A collapsed node spends its time in calls that fan out to the other nodes, and in reading old patches from the disk.
It is not only a lack of capacity, since a freeze set it off at half the load that holds. That run refused 2.9 million calls, and nodes voided 3,400 claims. We did not find the cause. These are the suspects:

- A conflict is read at the cut at which its author saw it. The older that cut, the dearer the read, and a delay makes every cut older.
- A watcher that has lost its place lists its conflicts exactly, at the cut where its watch began, since its token moves only if one node serves all shards.
- A watch that fails over to another region is split among all its nodes, and never joined again.
- Nodes void claims that have been silent for 2 s, and each becomes a held change that its author must read and decide.

## What was tried on one machine

These are from three local nodes at 5,000 to 7,000 a second, beside other work, in turns.

| Tried | Result |
|---|---|
| jemalloc, tcmalloc and glibc, in place of mimalloc | 959 to 972, 988 and 1,047 µs, against 971 to 982. They took a fifth to a quarter less memory. Not changed. |
| Huge pages | 909 to 921 µs against 950 to 958, for a third more memory. With no purging either, 865. Left off. |
| Six threads a node in place of 32 | 1,285 to 1,300 µs against 1,190 to 1,215 |
| A lock for each kind of row in the view's table | Waits for the table had led the profile of blocked time, and left it. The caches of tracks and images lead now. Kept. |
| Keeping the three records of a name decoded | It aims at 3% of the profile, which is less than our runs differ by. Kept. |
| Whole-program optimisation | The build took 9 minutes in place of 2. It was not timed. |

## Wrong guesses

- That the savings of the parts would add up, and that a tenth of the rate would show the cost of all of it.
- That a flat profile on three nodes meant that nothing grew with the load. What grew was only seen on separate machines.
- That threads or the allocator were behind the flat cost.

## What to try next

1. Freeze one node of 24 for 8 s at 8,000 a second. Profile with call stacks, and count the calls by kind, both before and after.
2. Give a watcher a place for each node, so that catching up costs what it missed. Put lists and decisions under the admission delay.
3. Let one call hear of a client's conflicts on all nodes, and send a held edit's sides with its read-back.
4. Run a change on separate machines before building on it.
