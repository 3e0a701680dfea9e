# A door without excuses

**Problem.** [The door](the-door.md) had three faults, seen on 24 machines and on one of 32 cores.

- **Excuses were granted in true overloads,** 1 to 3 s after nearly every onset on 24 machines, and grew to 0.8 s. The door then stopped nothing.
- **One slow node put its region 50,000 operations behind,** and its clients stayed. Pressure rose only while landings were too late. A window that works, or an excuse, ends that, however long the line is. We read this from the code and that node's log, which has no pressure in it.
- **Decisions rested while they held places in the window,** for 18 times as long as they worked. With the window fixed at 1,000 or 2,000, such calls filled it: 3,900 and 1,300 landed a second, with 54 and 68% of the cores idle.

**Method.** Each node wrote out its door's state at every tick. `benches/lab.py` in `59056025` has the scenes and the switches. All runs are of the `timing` profile on 32 cores, and each figure is one run.

## What was kept

| Change | Why |
|---|---|
| The lateness that is allowed goes by how busy the node is, from 20 ms at 85% to no bound at 45%. Excuses are gone. | If fewer calls do not mend it, the node falls idle, and so allows more. That needs no memory of what was calm. |
| "Busy" is the geometric mean of threads and cores, not the greater | Full cores beside idle threads are another program's doing |
| The window drops at once to what late landings say it can bear | In `fleet` it was under 500 in the burst's third second, where it had been 2,800 |
| Pressure follows the line too | The second fault |
| No pressure while half of the other regions' nodes have windows, and for 3 s more | See below |
| A decision's reads do not rest | The third fault |
| A flood is measured against the widest recent window, and 2 s | After the quick drop, 2,000 writes that had been let in stood in the line for 7 s, and grew stale |
| A client waits in another region's line for 0.5 s at a time | A region without a line landed a third of what it offered. We infer that its clients had left on false alarms, and stood in the others' lines. |

They were not measured apart. The last two, and the rule of half, are only in the release build's runs, which come last.

## A burst on one machine

`peak` on 50,000 files, three times 12,000 a second. A steady 13,000 held, with 9.1 to 9.3% held and 1,169 + 577 µs in nodes and load.

| | Landed a second | Held | µs |
|---|---|---|---|
| The old door | 11,301 | 9.3% | 1,483 + 804 |
| The new, allowing 50 to 100 ms, with pressure that came and went | 9,986 | 16.4% | 1,788 + 808 |
| The new, allowing 32 to 39 ms, with no pressure | 11,952 | 9.3% | 1,371 + 772 |

**Sending clients abroad in a general overload does harm.** Every run in which pressure came and went held 13 to 16%. Their edits are a round trip staler, and a node that takes their writes has a short line, so it seemed to have room.

**A wrong guess.** We took the idle fifth of the cores for the loss, and allowed more lateness. That filled only 2% more of them, and landed less: 9,706 at 45 ms, against 8,741 and 8,745 at 65 and 85.

**What is left is cost.** Even with a window of 500, and landings only 12 ms late, an operation took 1,444 + 871 µs. Three times the load has three times the clients, connections and checkouts, and shares fewer packets.

## Nine nodes on two cores each

| Offered 16,000; thousands landed a second | East | West | North | All |
|---|---|---|---|---|
| The old door | 2.3 | 2.6 | 1.3 | 6.3 |
| The new | 2.7 | 2.0 | 2.9 | 7.7 |
| The new, allowing far more lateness | 4.1 | 1.1 | 2.3 | 7.5 |
| The new, with no pressure at all | 1.8 | 3.7 | 3.2 | 8.7 |

The host took time from these runs. At 14,000, an earlier version landed 7.2 against 6.2. **All are far below the 11,000 to 13,000 of their first seconds.** A few nodes are full, with lines of 3 to 7 s, and every client soon waits there.
A quarter of the nodes' time then went on watchers' catching up and on materialising conflicts, which pass no door.

A node that shared its cores with busy loops did not set its region's rate with either door, as its clients left it at once. So the second fault was not reproduced on one machine.

## The heal of a regional cluster

After 30 s apart at 5,000 a second, nine nodes had 12,000 to 17,000 conflicts to decide. With the old door the rate fell to 3,600 for over 30 s, with about 20 cores busy. On two cores a node, with the new, it fell to about 2,800, and the home region's to 400.
The stores had caught up within 3 s, so the feed is not the cause. Watchers' catching up took 10 to 29% of the nodes' time, and deciding 30 to 48% of the load's. The backlog was not gone in either run.

## The release build

These are of `8b269515`, which has much other work too, on 32 cores. No answer was wrong.

`benches/collapse.py` on 50,000 files, where 14,000 held and 15,400 did not, ran once. **86% of the capacity landed in the burst, so the aim of 90% is missed.** 9.6% were held, against 9.8%, and the steady load was back in 3 s.
With `fleet`, earlier versions landed 88 and 91% of an assumed capacity of 7,500, and the old door 100%. [The final one](#where-it-is-worse) lands less.

Then `peak` for a minute, on 50 files for each operation a second, in turns with `5521866d`. Every run ended with equal digests.

| Build | Offered | Landed | p99 | Nodes' µs | Load's µs | kB sent | Bytes of disk | Stolen by the host |
|---|---|---|---|---|---|---|---|---|
| Old | 15,000 | 11,906 | 17.8 s | 1,210 | 579 | 22.0 | 1,415 | 4.8% |
| New | 15,000 | 14,982 | 266 ms | 943 | 442 | 17.2 | 1,466 | 0.5% |
| New | 20,000 | 18,066 | 11.2 s | 911 | 438 | 17.4 | 1,438 | 0.5% |
| Old | 15,000 | 14,083 | 6.9 s | 1,103 | 548 | 22.5 | 1,447 | 2.4% |
| New | 15,000 | 14,496 | 3.7 s | 957 | 465 | 17.4 | 1,465 | 3.2% |

So 15,000 held in one run of two, and in neither of the old build's. Each run at that rate that failed had lost time to the host, and an overload raises the costs, so the builds are not fairly compared. 20,000 kept its pace for about 25 s.
The load's clients share a process, and now its images of files, which accounts for part of the fall in bytes.

## Where it is worse

These are of the release builds of `5521866d` and `d8291334`, which differ in much besides the door. Each ran three times, in turns, on 32 idle cores. The script is `benches/doors.py` in `d2cd8a3f`. No answer was wrong.

| `fleet`, three times an assumed capacity of 7,500 | Old | New |
|---|---|---|
| Landed in the burst | 91, 90, 97% | **79, 86, 69%** |
| Held | 10.1, 10.5, 10.9% | 10.3, 11.1, 9.9% |
| The steady load was back after | 5, 5, 3 s | 6, 4, 8 s |
| Stolen by the host | 1.2, 1.2, 0.3% | 1.1, 0.1, 2.3% |

**The new door is the cause.** `0d3dc876` landed 84, 84 and 80%. In turns with it, the same code with the old door (`2cfadc0c`) landed 91, 101 and 99%. Both held 10.1 to 10.8%, and the host stole under 1%.
Which of its changes does that was not measured. Its rate falls to about 3,300 in the burst's third second, and then swings, so we suspect the window's quick drop. It stays for now, since the old one has the three faults above.

Then three nodes had two cores each, under `peak`. After 8 s came a fault that lasted for 24.

| Share of the load that landed | The nodes were busy before | Old | New |
|---|---|---|---|
| Every sync takes 100 ms, at 4,500 a second | 53 to 87% | 62, 61, 57% | 65, 67, 63% |
| The same at 6,000, which neither build held before the fault | 72 to 96% | 39, 44, 38% | 47, 48, 44% |
| Two nodes are stopped for 70% of the time, at 2,000 | 30 to 44% | 99, 99, 100% | 100, 99, 99% |

**Neither door keeps a busy cluster's rate on slow disks.** The p99 passed 9 s, with a quarter of the cores idle. The new one's rate swings between about 1,000 and 4,500. What would land with no door was not measured.

**Two guarantees of the old unit tests are gone.** Slow landings on full cores now always shrink the window. And in a cluster of three nodes, two that are overloaded keep each other's clients again, since each finds half of the others overloaded.
The last row does not try that: the new build had no window at the end of any run.
