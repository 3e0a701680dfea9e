# What a burst costs, and when the door should close

**Problem.** [The new door](a-door-without-excuses.md) landed 80 to 84% of `fleet`'s capacity in a threefold burst, where the old one landed over 90%. And 15,000 of `peak` had held on one day and not on another.

**Method.** Release builds on 32 idle cores, with three nodes, and the door's state written out at every tick. The switches and `benches/lab.py` are in `adb5e9eb`, `786d356f` and `f2bdf933`.
Bursts lasted 14 to 20 s on 50,000 files, and their last half counts. The capacities were taken as 14,000 and 7,500. Each figure is one run, and a star marks one in which the host took 4% or more. No answer was wrong.

## The burst

**In every burst the same 26 cores were busy,** whether 4,000 or 7,400 landed. So the door loses nothing by idleness, and all by what the time is spent on. A profile of the worst seconds against the best showed what that is.

- In `fleet`, each rival of a wide held change is told of all its files. That rose from 62 to 391 µs an operation in the nodes, and from 25 to 296 in the clients.
  Such news rested only while requests queued for the processor, and a window keeps that queue short. The old door had it rest by accident, along with decisions.
- In `peak`, decisions that are late lose their race and are made again, and those pass no door. Deciding rose from 343 to 1,339 µs an operation in the clients.

| Share of the capacity that landed, in per cent | `fleet` | `peak` |
|---|---|---|
| As it was | 82, 62*, 83 | 92, 86, 90 |
| No quick drop of the window | 85 | 45 |
| That, and half the gain | 69 | |
| That, and 40 or 50 ms of lateness allowed | 99, 95 | 51 |
| The drop, and 50 ms; 80 ms | 88; 96 | 54 |
| The drop stops at 1.5 times what the best rate needs | 96 | |
| No shrinking below 1.3 times that, with 40 ms; below 1.5 times | 86; 87 | 64; 66 |
| New work counts in the window for 70 ms, not 25 | 98 | |
| No pressure | 84 | |
| Every list by id rests, decisions' too | 98 | |
| Lateness is the least of three ticks | 79, 84 | 59*, 83 |
| That, and every list by id rests | 97, 90 | |
| That, and **only news of a change's other files rests** | 89, 91 | 88, 86, with half the lateness allowed |

**We had blamed the quick drop, and were wrong.** Without it `peak` collapses, and so it does with every looser window, although `fleet` likes those. We kept the tight window, and the rest for news.
To rest decisions too lands a little more, but in part by leaving conflicts open, and they would hold places in the window again. The price of what was kept is that such news may come a second later in an overload.

## Closing too early

The code had not become dearer. At 6,000, in turns, `e8626228` took 825 and 915 µs in the nodes, and the later code 774 and 821.
At 15,000 for a minute, `e8626228` held, and so did the later code with no door. With its door it did not end in time, and that run left no figures.

To stand in for a host that takes time, each node was stopped for 30 ms on average, every 230. The load was `peak` at 15,000 for 22 s on 200,000 files.

| A window begins at | p99, in ms |
|---|---|
| 90 ms of lateness | 2,441; 1,761; 1,843; 1,163; 338 |
| The same, by the least of three ticks; 140 ms by that | 2,736; 2,441* |
| 90 ms, with a looser window; 150 ms with that, and no pressure | 465; 406 |
| **160 ms** | 2,114; 424; 336 |
| Never | 473 |

Nodes kept up while landings were 100 ms late. Once a window had begun, about a tenth less landed, and the backlog stayed. So it now begins at 160 ms, which cost a burst nothing: `peak` landed 90%.
The evidence is thin. In turns, that held in two runs of three against one. **A cluster near its limit still does not get out of a window by itself.**

## Also kept

- **Three of the node's own syncs are no lateness.** With syncs of 100 ms on busy nodes, 73% of the load landed against 66%, in one pair. The nodes were then 82 to 91% busy, against 66 to 74%, so what is left is the cost of staler edits.
- **A node that is over 70% busy says that it has no room,** even with no window. Clients stay only if most nodes abroad say so. So two slow nodes of three can use the third again. That has unit tests, and was not timed.

## The result

**The aim of 90% is still missed.** `04593fe9` landed 83 to 85% with `peak`, and 83 to 91% with `fleet`. [The figures of 0.6](figures-of-0.6.md#past-the-limit) have the runs, whose script is `benches/final.py` in `d18bef2e`.
What stands in the way is cost on a full machine. In the bursts above an operation of `peak` took about 1,310 + 740 µs in nodes and load, where [a steady 13,000](a-door-without-excuses.md#a-burst-on-one-machine) on those files had taken 1,169 + 577.
