# The admission window

**Problem.** Offered three times its capacity, a cluster landed half of its capacity, and stayed there while any load lasted.

**Method.** Three nodes share two cores, with round trips of 60, 100 and 150 ms. A steady load runs at half of the capacity, which is the highest rate that holds for 6 s.
For 20 s a second load raises the sum to three times the capacity. *Burst* is what landed in its last 10 s, as a share of the capacity, and the aim is 85%.
*After* is the steady load's worst 5 s from 10 to 25 s later, as a share of its pace, and the aim is 90%. The machine was busy, and equal runs differ by up to 25 points.

## What the counts showed

Nodes first learned to count their calls by kind. These are calls a second on all nodes, late in a burst of `fleet`.

| | Before | After |
|---|---|---|
| Writes answered; refused; failed | 775; 5,056; 404 | 943; 0; 0 |
| The mean time of a write | 1,673 ms | 180 ms |
| Plain reads answered; put off | 375; 3,489 | 850; 778 |
| Watchers' catch-ups answered; put off | 12; 318 | 2; 2 |

Processor time is read from the thread's clock, which is a system call, so one call in seven is charged. Its cost was not measured. Work that no call starts is about half of a node's time, and has no kind.
The histograms travel as numbers, since a name for each bucket would make the status of a large cluster tens of megabytes.

## The design

The target has since been raised, and clients now [leave a node for one that has room](slow-nodes.md).

- **A window on the calls in hand.** The [admission delay](overload.md) steered a rate, and slowly. A window stops new work as soon as earlier work piles up.
  Its size follows the time that work queues for the processor, so calls that only wait for another region do not shrink it.
- **A time to come back.** Refused calls are booked at the rate at which calls get in. A client no longer sleeps on what another of its calls was told, as the node could not count it.
- **No failover.** A refusal ends the round, hedges wait, and a watcher keeps to its node until that is silent. Quick retries come out of the budget for hedges.
- **Memory after the turn,** and parts of answers by their size. Long reads have shares of their own.
- **Cancelling** takes a read out of the queue for a turn. To drop a running one would free its turn while its thread went on.

The counts then showed three more loops:

- The check that a new file's path is free was a listing. So it waited at the door and behind checkouts, for 1 to 4 s, while its change went stale. It is now `Call::Probe`.
- One held change to 500 files has a notice for each rival, and each then fetched all of it. Notices now wait at the door, and the outlines of its files are kept.
- A moment's suspicion moved a watcher to another region and back, with a catch-up each time. Those took up to a fifth of the nodes' time.

## What each part gains

`fleet`, with a capacity of 857, one run each.

| | Burst | After |
|---|---|---|
| Before | 42% | 14% |
| Only the cheaper requests of watchers | 52% | 32% |
| Those and the window | 91% | 39% |
| All, before outlines were kept (a target of 10 ms; 12 in the rows below) | 100% | 24% |
| The same without the window, so that notices do not wait either | 23% | 4% |
| With failover on overload | 64% | 65% |
| With notices that do not wait | 46% | 38% |
| With paths checked by listings | 78% | 85% |
| With memory leased first, and one share for all calls | 96% | 61% |
| Without cancelling by clients | 95% | 65% |

The last two gain nothing that shows once the window keeps the queues short. Without the window, the other fixes make it worse than before, as they remove bounds that had happened to limit the work.
The budget for retries was not measured by itself. Below capacity, at 425 a second, the cheaper requests took fetches of operations from 159 ms of processor time a second to 9, catch-ups from 92 to 0, and searches by id from 25 to 10.

## Results

Every run since outlines were kept, as burst / after. The later ones also have nodes that drive claims.

| Shape | Capacity | Runs |
|---|---|---|
| `peak` | 1,448 | 88 / 102; 100 / 100; 88 / 110 |
| `peak` | 1,114 | 118 / 100. Version 0.3.0, in a less optimised build: 94 / 59. |
| `fleet` | 857 | **79** / 100; 100 / **86**; 87 / 91; **77** / 100; 93 / **75**; **81** / 90 |
| `fleet` | 507 | 138 / 104 |

**`fleet` no longer collapses, but five of its six runs at 857 miss one aim.** The nodes are never idle in them, and the profile is flat. The search for the capacity uses a young repository,
and has no digests, old checkouts or long logs. Reads of held changes by id are the largest single cost after the burst, at 12 to 15%. A notice that needs no further read would end them.

**Failover.** At 400 a second, the p99 of the second in which a node froze was 430, 659, 438 and 436 ms, against 909, 918, 893 and 430 before. When it was killed it was 307 to 324 ms, against 215 to 243.
Those are the slowest changes to several files, which nodes drive only in the newer build, so we do not know which change made the difference.

**Watchers.** With 1,250 Python watchers, 12 nodes on four cores and 440 a second, a restart and a freeze left 0.3.0 at 195 a second with a p99 of 36 s. Now it is 447 and 0.57 s. The script's full size of 14 cores was not run.

## Floods of writes

3,000 Python tasks created files without reading, at one node, with three nodes on one core. Writes kept 600 calls in hand against a window of 23, so no read ever had room.
Beside them, 150 HTTP clients landed and read back 96, 0, 0, 0 and 0 files in each 3 s. With 0.3.0 it was 44, 78, 0, 34 and 55. Now 16 calls pass each time that the door has been shut for 250 ms, and it is 250, 124, 127, 192 and 175.
The flood landed 36,000 against 38,300 before, and 25,000 with 0.3.0. Every acknowledged file was there.

Still weak: writes that are put off are booked at the rate of reads, so the time to come back reaches its limit of 10 s, and some calls took 20 s. In the model, at 60% of capacity,
a pause of 200 ms in every 2.5 s starts a window and has calls wait for up to 340 ms, though one in every 2.7 s does not.

## What failed

- **A target of 40 ms collapsed** (55 / 13), with over 3,000 calls in hand. The waits for a thread level off at 20 to 40 ms, and the rest of the queue stands between the stages of a write.
  At 20 ms the window took up to 3 s to begin. So the target is 12 ms, and a read-back that waits over 150 ms counts too. A packer that is the limit while cores are idle is still not seen.
- **Booking at least 400 returns a second** on a node that admitted 100 had each read refused over three times. It is now 50 for each core.
- **Catch-ups at a low priority** starved, and took 3 to 6 s. At the usual one, before watchers kept to their nodes, they ate the gain: 42 / 34.
- In a model with a round trip of 600 ms the window swings, and 88% lands. With 60 ms all does.
