# Comparing lines

**Problem.** In [the last full runs](the-last-full-runs.md), four machines lost half of their time to their hosts, and their doors set the pace of a cluster that was a third idle.
A client has three operations in hand, so once those wait at one node, it does nothing else. [Pressure](slow-nodes.md) should have moved those clients, and did not.

**Method.** Three nodes on a core each, with round trips of 60, 100 and 150 ms, in the `timing` profile. Each wrote out its door's state at every tick.
The machine had three times as much work as cores, and its host took a fifth of its time. So each figure is one run, and only large differences say anything. No answer was wrong.

## The design

- **A node compares waits, and not flags.** It showed no pressure while most nodes abroad had a window or were 70% busy, which is so whenever it matters.
  Now it asks them how long work waits there, and takes the median of the best region. Its pressure rises while its own wait is over 1.4 times that.
  The longer their lines, the more slowly it rises, as [pressure that comes and goes](a-door-without-excuses.md#a-burst-on-one-machine) does harm.
- **Any read may travel.** One whose shard the client did not know stayed in its region.
- **A call stays in a line for a second more than twice the wait elsewhere,** and not for 6 s. It is then told to come back, and its client looks for another node.
- **A window is tight only in a general overload.** It begins at 90 ms of lateness, and aims at that. It aims lower, down to 20 ms, as the other regions' lines grow to a second, and to the length of its own.
  So a node on a bad host loses nothing to its window, a threefold burst gets the tight one that [it needs](what-a-burst-costs.md), and the region with the longest line gets the most room.
- **Clients leave before the door shuts.** While another region has no wait, late landings only raise the pressure. They begin a window once that is full.
- **The line's length may change by only 2 s a second.** It is the age of the next call, which jumped between 0 and 8 s from one tick to another.

## Results

| East's node runs for a quarter of the time; `peak` at 1,200 a second | East lands, of 600 | p99 |
|---|---|---|
| Before | 387 | 6.3 s |
| Comparing waits | 465 | 6.0 s |
| That, and any read may travel | 606 | 418 ms |

| `fleet` at 4,500 a second, with clients 50:30:20 | East | West | North | All |
|---|---|---|---|---|
| Before | 182 | 414 | 474 | 1,070 |
| Comparing waits, the window's aim, and shared pings | 526 | 313 | 284 | 1,122 |

The kernel's share of east's time fell from 24% to 19% between those two. In another pair, all processes sent 41 and 16 TCP segments for each landing.
At a light load on twelve nodes that number did not change. The three changes were not measured apart.

On 24 machines at 30,000 a second, six lost 25 to 66% of their time to their hosts, and all of the load landed, through five faults. Much else had changed too.
That build still shut the door first. It began about 170 windows in 15 minutes. In a sample of 24, landings were up to three times too late while the queues took under 20 ms as a rule.
Each such window makes a line until the pressure has risen, so now clients leave first. With one of three nodes stopped for 60 ms in 110, the p99 was then 461 ms against 510, which is within the noise. It was not run at full size.

## Options that were not built

- **Clients compare the two lines themselves.** That needs no calls between nodes. But a client that knows nothing of a node abroad must go there to find out, and 9,420 lone clients would do so in every general overload.
- **A pressure in proportion to the excess,** with no memory. The line would then stand at 100 to 300 ms for as long as a node is slow, where it now goes to nothing.
- **A node with a long line asks the others to slow down.** One bad host would then set the pace of every region.

## Wrong guesses

- We took the flag for the whole cause. With that gone, the slow node had full pressure and still a line of 2 s: its landings had left, and its first reads had not.
  Regions of several nodes hide that, since their clients ask for a path's shard first.
- We suspected that windows shut on most nodes at full size, for lateness that hosts cause. By their shares of idleness, those nodes allowed a second, so it was only the slow ones.
