# The door

**Problem.** Offered three times its capacity, a cluster on 32 cores landed 67 to 75% of it, held twice the usual share, and a steady load was not back 10 s later.
Edits waited between their read and their save, so they grew stale, and deciding them took the cores. The [window](admission-window.md) did not see that queue, as the nodes' own threads were never full.
[A later page](a-door-without-excuses.md) replaces the excuses and the rule on other regions that are described here.

**Method.** `benches/collapse.py`, with three nodes and the load on the same cores, in the `timing` profile. The earlier check gave the nodes two cores of their own, and passed.
This one fails 0.5.0 on six cores: 87% landed, 11.4% were held against 3.8%, and the steady load was not back.

## The design

- **The only queue stands before an edit's first read.** Reads of planning, landing and deciding say that they have begun. So does a read that follows at once on one that has got in, and reads that a key makes together get in together.
  A full client thread begins eight reads a round.
- **The window also goes by how late landings are,** against the quickest. That sees every stage. The busier the machine's cores are, the less it allows.
- **The line stands at the node,** for up to 6 s. Booked times to come back rested on a guess of the rate, and are gone. A call whose turn is further off is told so from the age of those that now get in.
- **Sponsors take turns, and then keys.** A flood of writes joins the line too, where before it left readers 64 calls a second.
- **No pressure while other regions are overloaded too.** A strained node asks them.

## Results on 32 cores

`peak`, three runs of each, in turns. The host stole up to 23% of the time in some, and the rate that was taken for the capacity then did not hold.

| | Capacity taken | Landed in the burst | Held | Back after |
|---|---|---|---|---|
| 0.5's door | 12,500 | 67, 67, 75% | 9.8, 10.3, 10.7%, against 5.3 | Over 10 s |
| The first version | 12,500; 10,000 in the last | 52, 74, 60% | 15.5, 10.9, 9.9% | Over 10 s |
| The same, on later code | 14,000 | 62, 41, 63% | 11.1, 16.6, 10.3%, against 6.1 | Over 10 s |
| The one that was kept | 14,000 | **61, 88, 68%** | 7.2, 6.4, 6.1%, against 6.1 | **6**, 4, 5 s |

**The aim of 90% is missed.** The held share is that of a calm cluster, so conflicts are no longer the cause. With the door shut, a quarter of the cores stay idle, no thread takes over 0.2 of a core, and each node has over 100 threads,
against 50 when calm. Nodes and load then take about 25 cores, where 12,500 a second hold on 18. We have not found what they wait for.
The window also begins at all that is in hand, 6,000 to 7,000 calls in the busiest region, and needs 4 to 6 s to come down to 700. The rate is lowest then. Whether 17,000, which did not hold with either version, would hold with no door was not tried.

## What each part gains

Six cores of a busy machine, `peak`, one run each, with a capacity taken as 2,400. Equal runs may differ by a quarter in rate, so only the last two columns say much. All have reads that belong together, but for the last.

| | Landed a second | Held | A landing's median and p99, in ms |
|---|---|---|---|
| 60 ms of lateness allowed, an onset of 0.8 s, no pressure | 2,900 | 9.2% | 259; 1,057 |
| 36 ms and 0.3 s, with pressure | 2,900 | 10.0% | 190; 2,408 |
| 36 ms and 0.3 s, no pressure | 3,900 | 8.0% | 158; 489 |
| The same, but a read that follows on another waits again | 2,800 | 7.8% | 175; 1,065 |

`fleet` with the third row's settings landed 137% of 1,500, held 8.5% against 4.2%, and was back in 2 s. The capacities here are too low, and the held share rises with the rate, so neither ratio is fair.
Another sponsor's p99 went from 230 ms to 264 beside `peak`, and from 226 to 332 beside `fleet`, with the first version. 0.5.0 also passed that scene on six cores, as the capacity leaves it room.
So a further scene, `line`, offers three times the capacity.

## Slow disks, slow nodes and long jobs

These are from a very busy machine, in the `quick` profile, with two builds side by side on three cores each.

**The door took slow disks for an overload.** With syncs of 100 ms, 400 a second fell to about 130, and the backlog grew without end. 0.5.0 lands all of such a load.
The node did take the slow landings as its new measure, but only below 40% of its best rate. And the measure was the least of many uneven means, so the next landings were late again.
Now lateness is excused, twice over, once it has lasted 0.8 s with about as many landings done and in hand as before the window. All of the 400 then landed, and the backlog was gone 8 s after the fault.
A low rate alone would not do, since a collapse has one too. The first form was also granted in the dips of a true burst, and the window then grew to fill it: 10% were held, against 6. Now it takes 3 s after a surge, and fades if a higher load uses it up.
In one more burst, 4.7% were held against 4.5 without any excuse. A true overload that begins near the capacity may still be allowed a longer queue. None of this was measured on 32 cores.

**Two slow nodes kept each other's clients.** A node asked one node of each other region, and shed nobody if half of those were overloaded. [Separate machines](short-run-of-0.6.md) showed it first.
Now it asks up to eight, and three in four must have a line of 300 ms, or of a quarter of its own. And it takes 90 ms of lateness to begin a window, as nodes that kept up were often 40 to 80 ms late there.
Of six nodes at 600 a second, two were stopped for 85 and 92% of the time. Before, about 280 landed, and the p99 rose to 20 s. With these changes and the excuse all landed, with a p99 of 1.5 to 3.4 s. They were not measured apart.

**A job paid for the line at every step,** and its 16 calls under way took a turn each. Behind a line of 3 to 6 s, `sync` failed after 30 s, and neither it nor `clone` had ended after 47 s in another run.
Now those calls get in on one turn, and later steps go on for as long as the first waited. `sync` took 9 s and `clone` 14. To let all reads at one cut pass would let agents that search a pinned tree shut out edits.

## What failed

- **The first version gained nothing on 32 cores.** Every node's pressure stood at 1, so clients went to other regions and paid a round trip between read and save.
- **A quickest landing for each nearest region.** In an overload a peer is briefly suspected, and the first landings with the next one, at 348 ms, became the measure. Now the difference of the round trips is subtracted.
- **Shorter rests** for news and lists did not help `fleet`: 113% and 9.3% held.
- **Serving the newest first** was not built. It would bring a steady load back sooner, but lets the oldest calls time out.
- **The simulator's overload makes calls wait, but hardly refuses any,** as clients leave the one node. Overloading every node made its tests run for over 150 s, and was dropped. The checks on real processes overload every node.
