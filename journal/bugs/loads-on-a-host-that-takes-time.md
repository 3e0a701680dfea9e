# Three loads failed on a host that took much of their time

Area: Checks

**Found by** CI, on `60565c50`. Both scripts of a restart and a freeze failed, and so did `steady-load-keeps-its-rate-on-slow-disks.py`. The first printed `VIOLATION`, so the driver called its verdict "no scene".

**Cause.** The host. A node's status in that run has 2,308 stolen seconds for each core, since the machine's start. The p99 before any fault was 836 ms, where a quiet machine has about 260.
We first suspected that the new code had tipped the watchers' replays. These runs of the first script were made on a crowded machine, one each:

| Build | Cores | Faults | p99 before, and in the end | Verdict |
|---|---|---|---|---|
| 0.6.0 | 14 | Yes | 371, 598 ms | Right |
| `58d0701e` | 14 | Yes | 578, 506 ms | Right |
| `58d0701e` | 14 | None | 389, 762 ms | Right |
| `58d0701e` | 8, with the load of 14 | Yes | Over 1,500, and under 1,000 in the last 5 s | No scene |
| `58d0701e` | The same | **None** | 457, 3,244 ms | **Wrong** |

In none were replays among the six dearest kinds of call. So the script can fail with no fault, once its load is no longer the third of the capacity that it means to be.
That does not clear the code: replays do storm in [other scenes](../../docs/known-issues.md#under-a-long-heavy-load), and the failed run recorded no costs. Of the other two failures no output was kept.

The third script slowed syncs with `strace`, which stops a node at every system call. Each stop waits for the tracer's core, and so for the host. That this failed it is an inference.

**Fix.** The first two already sized their load by the number of cores. They now spin for 3 s, and count the cores that they really get. That does not depend on the product, and on a quiet host the load is as it was. The verdict is unchanged, and prints `WRONG:`.
The third delays only the syncs, by a preloaded library, with the same load and verdict. It also checks that landings did slow down.
The driver prints the stolen time of each script that runs alone. A host that slows down in the middle of a run can still fail one.
