# The simulator

## How it runs real code repeatably

Nodes and clients call `tokio::spawn` and `tokio::time` freely. To kill or pause one process, its tasks must be told apart from the others'.

| Option | Verdict |
|---|---|
| One paused runtime for everything | Used for the store's own tests, where a process is killed by cutting its wires. A node cannot be paused that way. |
| `turmoil` | Not tried. It simulates sockets, and our seam is a connection of whole messages. |
| One paused runtime for each process, stepped 5 to 20 ms at a time | Built. Kill is a drop, and pause is not stepping. Only the stepping loop moves messages between runtimes, so no waker crosses in an order that we do not choose. |

We expected the stepping to dominate. The profile is flat, with copying, allocation and signatures on top. A test runs 20 seeds twice and compares
a hash of every message and its time.

Faults are drawn while the run goes on. A seat may lose data only when its mates *say* that they have recovered, so a node that says so too early is
punished at once. Five hard orders are scripts that wait for their moment, such as an acknowledgement.

## What it found

Most were rare: between 1 in 400 seeds and 1 in 100,000.

| Finding | Change |
|---|---|
| A cut-off node that had not seen a grant refused the key for good | It is unknown only when every group has been heard. Otherwise the error is retryable. |
| A layout given at a start was not kept, so a later start went back | It is saved. |
| A layout was confirmed on one disk, and lost with it | It needs as many disks as an operation. |
| Once in 100,000 fresh seeds, those disks were not seats, and so could all be lost | It needs a majority of one group's seats. |
| A node one layout behind refused the next for good | Any later version is taken. |
| Damage found while resolving a path reached the client as a final error | The view rebuilds, and the read goes elsewhere. |
| Five faults in how a replaced process gives way | See [incarnations](incarnations.md). |
| Holders with the same damage set off each other's repairs without end. Two planted bugs made a run hang. | One such repair at a time. |

Two failures were the checks' own. A receipt for a staged part rightly names the pack that publishes it, and keeping all of a clash over a path
rightly writes lines anew. The first repairs were too wide: any pack that rested on the operation passed, and agents stopped making that decision.
Each check now excuses exactly its one case. A third, a line that two decisions each brought back, was excused too, and was
[a real fault](reviving-lines.md).

The floor on activity is 30 acknowledgements a run. One version fell just under it (4,495 in 150 runs), and for a while 200 runs had only to reach
the old total. That was a looser test. The floor is 30 a run again, and 1,500 seeds average 33.

## Planted bugs

Each was switched on alone, in a copy, for seeds 0 to 299. With none, all 300 pass. The store's own tests also caught each of the first eight.

| Bug | Runs that fail | Mostly by |
|---|---|---|
| Acknowledge before the sync | 34 | Convergent, Saved |
| Ignore a failed sync | 27 | Convergent, Saved |
| Acknowledge on one copy | 17 | Saved |
| Vote with an empty disk | 2 | Convergent |
| Ready after catching up with a majority only | 2 | Saved |
| Keep an old incarnation's votes | 40 | Convergent |
| Believe a process that has answered no call | 1 | Saved |
| Skip the checksum | 28 | Same |
| Skip the check of parents | 222 | Causal |
| Read without waiting for the token | 92 | Causal |
| Apply a pack before what it rests on | 268 | A panic |
| Count a duplicate | 279 | Same |
| Break a tie by arrival | 101 | Same |
| Drop held edits at a checkpoint | 123 | Same |

A lost pack often shows as *Convergent*: a token names it, and its client waits for ever. At first, ignoring a failed sync failed none of the 300.
That is why one hard order fails a whole group's syncs and then cuts its power.

A loop that never lets simulated time pass hangs the run instead of failing it.
