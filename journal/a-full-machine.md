# What a full machine waits for

**Problem.** On 32 cores, with three nodes and the load, `peak` held at 14,000 a second and not at 17,000. [When it was full](the-door.md), a quarter of the cores stayed idle, and no node's thread took over 0.2 of one.

**Result.** 16,500 now holds in three runs of three, and before in none. **The aim of 20,000 is missed:** 18,000 held in no trial.

**Method.** The `timing` profile, round trips of 60, 100 and 150 ms, 200,000 files, and loads of 10 or 12 s. The kernel gave each thread's wait for a core, and `perf record -e sched:sched_switch -g` where it slept.
The script and the switches are in `1db23d74`, as `benches/lab.py`. No answer was wrong.

## The cause

Offered 19,000, the cluster landed 12,600.

- **17 threads waited for a core while 23% of the cores were idle.** We take it that Linux puts a woken thread on a busy core once most are busy, and did not confirm that. The nodes' threads lost their cores 15,000 times a second.
- **Some of them held a lock.** A writer waits for such a reader, and all later readers wait for the writer. With 24 workers, 4.3 threads stood before the view's table of files and its newest rows. Even a first read of a file was such a writer, as it noted the file's place.
- **The idle cores are worth less than they seem.** A loop takes 1.07 s alone, and 1.86 s with one on every core. They are probably hyperthreads.

## What was kept

- `cluster up` gives each of three nodes a quarter of the cores as workers, not all of them. A node that is alone keeps all. The price is that a local node's searches and checkouts have fewer threads too, which was not timed.
- One look at the table of files passes a writer that is still waiting. A reader notes a place only if the table is free. A search for an absent row tests a bit, and takes no lock.
  In one sample, the threads that stood there fell from 4.3 to about 0.4. The gain in rate by itself is within the noise.

Both together against `a35a055e`, in turns, with next to no time stolen by the host:

| Offered | | Landed a second | p99, ms | Nodes' µs an operation |
|---|---|---|---|---|
| 15,000 | Before | 14,098; 14,869; 14,869 | 1,196; 268; 270 | 1,094; 965; 972 |
| | After | 14,904; 14,891; 14,904 | 260; 264; 261 | 934; 973; 973 |
| 16,500 | Before | 13,949; 15,161; 13,142 | 2,949; 1,507; 3,686 | 1,081; 1,020; 1,129 |
| | After | 16,326; 16,301; 16,313 | 264; 274; 268 | 962; 987; 975 |

## All that was tried

Thousands landed a second, when 18,000 or 19,000 were offered. Each figure is one run, with frame pointers. A star marks one in which the host stole 3 to 6%, which costs more than most of these gain.

| | The old locks | The new |
|---|---|---|
| 32 workers a node | 12.6* | |
| 32, and 64 arenas in the allocator | 14.3 | |
| 11 | 15.1 | 14.8 |
| **8** | 12.9*; 15.1 | 16.2 |
| 6 | 16.2 | 16.3 |
| 8, and each process on cores of its own | 16.7 | |
| 8, and no door | 15.2, with 14% held | |
| 8, and `SCHED_BATCH` | 16.1 | |
| 8, and code in huge pages | 15.2 | |
| 8, and no huge pages | 14.2 | |
| 8, 16 arenas and larger caches for threads | 14.8* | |
| 8, and 11 threads for the load, not 17 | 16.3 | |
| 8, `SCHED_BATCH`, code in huge pages, those arenas, and 12 for the load | 16.1; with no door 15.0 | |
| 5; 6, with 12 for the load | | 15.4; 14.6* |
| 6; 8, with that and `SCHED_BATCH` | | 15.3; 14.1* |
| 6, and `SCHED_BATCH` | | 14.2* |

Cores of their own did best, but would make two clusters on one machine share the same few. The door is not the limit: without it, a late cluster holds more edits and falls further.
We had guessed at the allocator's locks and at the unbounded pool for slow work. The first does not show among the waits, and that pool's lock stops up to one thread. A bound on it was not tried.

## What is left

An operation costs 975 µs in the nodes and 470 in the load, and about 26 cores can be kept busy. So 20,000 needs about a fifth less work, and no setting gave that.

| | Share |
|---|---|
| Nodes: reading files, much of it to bring them up to date | 14% |
| Nodes: materialising conflicts. Its threads also sleep on a lock 4,000 times a second. | 16% |
| Nodes: waking threads | 4 to 5% |
| Nodes: clearing new pages, while memory grows in an overload | 4 to 16% |
| Load: deciding conflicts | 28% |
| Load: of all its time, deciding one again | 7% |

## A minute at full size

The runs above lasted 10 s on few files. These are of the release build of `e8626228`, for a minute, on 50 files for each operation a second. Each was made once, on the machine that we build on, while that was idle. No answer was wrong.

| Offered | Landed | p99 | Nodes' µs | Generator's cores | Most conflicts open |
|---|---|---|---|---|---|
| `peak` at 15,000 | 14,970 | 252 ms | 834 | 5.5 | 624 |
| `peak` at 18,000 | 16,424, with a growing backlog | 9.4 s | 1,033 | 7.9 | 3,048 |
| `fleet` at 7,000 | 6,996 | 266 ms | 2,078 | 6.6 | 1,055 |

The first took 141 s with its import and its digests. Six runs on a fresh machine, three at 16,000 and three at 14,000, were stopped by our own limits of 180 and 110 s, and left no figure. The second limit was too short for any such run.
The first may hide a backlog: the host took 7% of the time in two of those three. So 16,000 is not shown to hold for a minute.

On a fresh machine, `e029ef91` later held 15,000 in none of three runs: it landed 13,129, 13,576 and 13,414, with a p99 of 12 to 15 s, while the host took 4.4 to 5.5% of the time.
At 6,000, its nodes took 0.85 of 0.5.0's time and its client 0.70, where `e8626228` had taken 0.79 and 0.67 on another day. The two were not run in turns, so a loss is possible and not shown.
