# The figures of version 0.1

These were measured on `6c05f0f` and the commits before it, and the commands are those of that release. [Performance](../docs/performance.md) has the present ones.

## Against the targets

On 96 cores in three regions, **30,000 operations a second held to 83 million**, through a crash, a freeze and a lost disk (run A). Afterwards every region's
digests equalled a full replay. No answer was wrong in any run. The last column says which level is met.
[The journal](full-run.md) has the profiles, the earlier runs, and what would close each miss.

| At the peak load | Required | Goal | Measured | |
|---|---|---|---|---|
| Landed a second, to 80 million, over the last 5 minutes | 30,000 on 96 cores | On 36 cores | 30,002 (A) and 29,989 (B), of 30,000 offered. 36 cores held it to about 17 million, and then fell to 20,000 and below (C). | Required |
| For 5 minutes, with more machines | 60,000 | 120,000, at the same cost | 60,002 on 96 cores (D). 119,947 on 336, at 972 µs an operation against A's 786 (E). | The goal's rate, at a fifth more cost |
| p99 beyond the nearest round trip | 100 ms | 25 ms | 43 ms in the last 5 minutes, and 97 over the whole run with its faults (A). **211 and 157** with a smaller cache and a longer rebuild (B). | Required, in A |
| p99 with `regional` placement | 50 ms | 15 ms | 44 ms; 51 in the slowest region. Only to 3 million (G). | Required |
| p99 on the hot file, against others | 2 times, 300 agents | With 1,200 | 0.8 times (A). 1.0 times with 1,200, for 40 s (F). | Goal |
| Open conflicts level, and gone after the load | 10 s | 3 s | At most 892, gone in 0.7 s (A); 1,433 and 1.3 s (B) | Goal |
| p99 until visible in every region | 1 s | 250 ms | 194 ms (A); 252 (B) | Goal, in A |
| Longest stall when a node dies or freezes | 1 s | 300 ms | 470 to 667 ms for a crash, and 673 to 947 for a freeze (A, F). One freeze in three took **1.3 s** on C's machines. | Required, narrowly |
| Backlog gone after a 60 s cut | 60 s | 15 s | 25 s, at 9 million (F). **Over 55 s** in a run with two generators in that region, one of them saturated. | Required |
| A restarted node serves; a lost disk is rebuilt | 60 s; 20 min | 5 s; 5 min | 6.9 s at 84 million, under load (A). 4.3 min from 33 million and 8.9 min from 58 million, under load (A, B); 6.7 min at 86 million, beside a replay and no other load, **after which its disk was full** (A). | Required |
| Disk an operation, in one region | 2 KB | 1 KB | 1,856 bytes beyond the import, and 1,981 with it (A); 2,000 beyond it (B) | Required |
| Memory a core | 3 GiB | 1.5 GiB | 2.0 GiB, and 2.2 on the largest node, of which 1.25 is cache (A) | Required |
| 1,000 nodes against 48 | Same rate, twice the p99, tokens under 2 KB | Same p99 | The same rate. A p99 of 178 ms against 134; beyond the round trip, **111 against 43**. [More](#1000-nodes). | Required |

| On one machine | Required | Goal | Measured | |
|---|---|---|---|---|
| Landing, against Git's best push; against `fast-import` | 300 times | 2 times `fast-import` | [Landing, beside Git](#landing-beside-git) | Goal |
| `blame` after 10,000 edits, against Git | 20 times faster | 100 times | [Working copies](#working-copies) | Required |
| `status` and landing a line, in 150,000 files | As fast as Git | Twice as fast | The same | Goal for `status`; landing is on the line |
| Checking out 150,000 files | Half as fast as Git | As fast | The same | Goal, over loopback |
| Full replay, operations a second a core | 10,000 | 25,000 | [Full replay](#full-replay-and-backups) | Goal |

![Rate, p99 and open conflicts over time in runs A, B and C](images/peak.png)

### The runs

Each is one run of [`ogv bench` over several machines](../docs/benchmark.md#over-several-machines), on a cluster from `ogv cluster plan`, with
global placement unless stated, and round trips of 60, 100 and 150 ms. Signatures, TLS, fsync and the read-back are on. All but H had
`ogv cluster rebalance --hot bench-hot/registry.rs` before the import. The machines were AMD EPYC virtual
machines with 4 GiB a core, on shared hosts: their speed differed by up to twice, and their network ran through a tunnel that took about 0.4 of a core on each.
B and E ran with `MIMALLOC_PURGE_DELAY=10000`, and E and G with a log of slow waits. Generators had machines of their own, which are not counted. Each carries up to 1,900 clients, whose calls [share packets](sharing-packets.md).

| Run | Commit | Machines in each region, and cores | `ogv bench --files 1500000` with | Notes |
|---|---|---|---|---|
| A | `04f1d4a`, tuned | 8, 8, 8 × 4; `--cache-mib 5120` | `--rate 30000 --seconds 2550 --seed 57` | A kill at 600 s, a freeze of 8 s at 800 s, and a lost disk at 1,000 s. The nodes used 24 cores. Then 80 s more with a kill, another lost disk, and the replay. That node filled its 25 GB, where its neighbours took 22, and had to be given more. |
| B | `bec1916` | 10, 8 × 4 and 8 × 3; the default cache | The same, `--seed 31` | The freeze stalled for 2.1 s. The disk was lost at 1,800 s, with stalls of up to 3.2 s in its region, and a second kill came at 2,400 s. Its digests equalled a replay too. The rebuilt node's disk filled just after the end. |
| C | `04f1d4a`, tuned | 7, 6, 5 × 2; `--cache-mib 3072` | `--rate 30000 --seed 58` | The p99 was 0.9 s while it held, and some checkouts timed out. Overloaded, seven nodes ran out of memory and 32,000 operations failed. |
| D | `a041979` | 8, 8, 8 × 4 | `--rate 60000 --seconds 300 --hot-agents 300 --hot-rate 1000` | The p99 was 109 ms beyond the round trip. Final digests were not compared in D to H. |
| E | `e4b064b` with `867828f` | 32, 28, 24 × 4 | The same at `--rate 120000` | 75 ms beyond the round trip, and conflicts gone in 0.7 s |
| F | `78dc446` | 8, 8, 8 × 4 | `--rate 30000`: 330 s with faults, then 40 s for each other load | Below |
| G | `86c70db` with `3c7686e` | 10, 8, 6 × 4; `regional` | `--rate 30000 --seconds 100` | |
| H | `86c70db` | 1,000 nodes on 125 × 4; 48 on 48 × 4 | `--rate 30000 --seconds 90 --seed 42` | |

The replay of A's 85,710,347 operations was split over seven machines of 8 cores, and took 4 to 7 minutes. The part with the hot file needs over 16 GiB.

![The rate against cores, in runs C, D and E](images/scale.png)

### Faults and large work at the peak

Times are from due to landed, in ms, round trip included, over all three regions. The windows of faults are 20 s long unless stated.

| Meanwhile | Run | p99 | p99.9 | Longest stall |
|---|---|---|---|---|
| Nothing but checkpoints, commits and audits, for the last 21 minutes | A | 127 | 201 | 325 |
| A node is killed, and started 5 s later: busiest region; farthest | F | 216; 317 | 279; 420 | 470; 599 |
| A node is frozen for 8 s: busiest region; farthest | F | 261; 412 | 465; 590 | 694; 947 |
| A node's disk does 100 operations a second, for 25 s | F | 179 | 358 | 707 |
| A lost disk is rebuilt in the farthest region, for 265 s | A | 317 | 383 | 712 |
| The farthest region is cut off: the others' operations | F | 124 | 211 | 510 |
| 50 to 65 s after the heal | F | 136 | 193 | 172 |
| `--beside move`, of 60,000 files, in 9 s | F | 162 | 230 | 612 |
| `--beside reformat`, of 60,000 files, in 15 s | F | 129 | 177 | 261 |
| `--beside binary`, of 200 MiB, in 13 s | As D | 132 | 182 | 278 |
| `--beside long-line` | F | 142 | 220 | 324 |
| `--beside reversed` | F | 170 | 235 | 341 |
| `--beside checkouts` | F | 153 | 235 | 254 |
| `--shape append --hot-agents 1200`, whose lines are in the tree after 270 ms, and 1.4 s at p99 | F | 130 | 200 | 335 |

While a node is away, its region reads that node's files from the next region, which is most of these figures.

**Overload.** Offered 60,000 a second for 90 s, C's machines landed 33,800, never under 32,100 in any 10 s, with the default cache. Nothing that began failed. The rest
waited at its clients, and the p99 from submit was 5.2 s. Run C shows that a long overload, with too little memory, does not keep the rate.

### 1,000 nodes

Run H. The 1,000 are 96 leaders, half of them stores, and their [followers](followers.md), at eight to a machine with `TOKIO_WORKER_THREADS=2`.

| | 48 nodes | 1,000 nodes |
|---|---|---|
| Landed a second | 29,972 | 29,968 |
| Median; p99; p99.9, ms | 79; 134; 229 | 94; 178; 281 |
| Connections between nodes; from six generators | 1,840; 288 | 7,206; 1,373 |
| Sent between nodes | 216 MB/s | 2,730 MB/s |
| Cores; memory | 33; 105 GiB | 159; 1,320 GiB |
| Empty and idle: cores; sent between nodes | | 4; 0.16 MB/s |
| A reader's token, sampled just after a load | | 71 characters |

A token grows with the streams, and both have 48. In an earlier run of the 1,000, two stores ran out of memory during the import, and the p99 was 210 ms.

### Sizing

For the load in [the benchmark](../docs/benchmark.md), plan on 3.2 cores for each 1,000 operations a second, in machines of four cores, as in run A. That leaves half of each idle, for faults and
for catching up. Memory decides first: give a region's nodes 13 KB of cache together for each file that the repository has ever had, and each node 1.2 KB more for every such file. With less, reads go to the disk and the p99
climbs, as in runs B and C. Give each region 2 KB of disk for each operation, and a quarter more to spare: a rebuilt view is larger than one that grew with the load.

A binary from `deploy/build-tuned` needs 11% less processor time: 404 to 446 µs an operation against 460 to 502, in three turns each of
`TOKIO_WORKER_THREADS=4 benches/local-cluster.py --ogv BINARY --round-trips 60,100,150 loads "--rate 8000 --seconds 12"`. It is trained on that kind of load.

## Reduction

One core of an AMD EPYC, with the archive in memory and every result checked against the plain replay. Times are in µs, without
signatures, and are medians of three seeds. The worst run took up to 40% longer.

```
cargo run --release -p ogv-reduce --example speed 84
```

| File | Edits | Add an edit | Checkpoints, an edit | Head | Restore | Read all | Read 40 lines | Plain replay, an edit |
|---|---|---|---|---|---|---|---|---|
| 50 lines | 96 | 3.6 | 2.2 | 5 KB | 1.7 | 2.4 | | 3.6 |
| 450 lines | 96 | 3.2 | 2.3 | 30 KB | 7.1 | 13 | | 3.7 |
| Hot, 3,000 lines | 10,000 | 4.2 | 4.3 | 400 KB | 146 | 275 | 3 | 2.2 |
| Hot | 100,000 | 5.3 | 7.8 | 1.7 MB | 439 | 578 | 3 | 2.8 |
| Hot | 1,000,000 | 4.9 | 7.9 | 2.1 MB | 453 | 515 | 3 | 3.4 |

The hot file has 30 edits in flight, most in eight places. It spills about 220 bytes an edit.

| Case | Cost |
|---|---|
| An edit 800,000 or more edits late | 23 µs |
| A chain that meets and displaces one of 1,000; 10,000; 100,000 | 10; 13; 18 µs an edit |
| 96,000 appends, 1,200 at a time at one gap | 6.8 µs an edit |
| Reading such a conflict with every side, in a file of 1 line; of 95,000 | 2 ms; 37 ms |
| 30,000; 300,000 hunks that jump between a file's ends | 0.6 µs a hunk in one edit, and 2.0; 3.5 µs in an operation each |

## The transport and HTTP

Loopback with TLS, on an AMD EPYC that was heavily loaded with other work. So the rates are floors, and the CPU times are the
figures to go by.

The transport alone: echoed calls over four connections, with both ends in one process of two threads. Two runs of 3 s.

```
TOKIO_WORKER_THREADS=2 cargo run --release -p ogv-net --example echo 512 200
```

| Callers | Bytes each way | Calls a second | CPU a call, both ends |
|---|---|---|---|
| 1 | 200 | 35,000 to 36,000 | 28 µs |
| 32 | 200 | 288,000 to 300,000 | 4.6 to 4.8 µs |
| 512 | 200 | 536,000 to 566,000 | 2.5 to 3.1 µs |
| 512 | 9,000 | 75,000 to 82,000 | 21 to 22 µs |

What a node spends on the busy calls: 128 agents, each with a key and a 9 KB file, against a new `ogv serve` on two threads, with
every answer checked. Three runs of 3 s. To land is to read, change a line, have it acknowledged and read its fate back.

```
cargo run --release -p ogv-server --example http_against_frames URL KEY_FILE
```

| Way in | CPU a read | Reads a second | CPU to land | Landed a second |
|---|---|---|---|---|
| The Rust client | 18 to 21 µs | 26,300 to 29,800 | 162 to 168 µs | 4,500 to 5,000 |
| HTTP/1.1 | 107 to 118 µs | 10,400 to 11,100 | 813 to 838 µs | 1,500 to 1,900 |
| HTTP/2 | 95 to 117 µs | 7,800 to 10,100 | 910 to 969 µs | 1,200 to 1,300 |

## A local cluster

Three nodes and the generator share 32 otherwise idle AMD EPYC cores and one disk, with no delay between regions unless stated. Ranges
are of three runs unless stated, each on a new cluster, with every answer checked.

### Beside the first version

`62a4f63` and `3a6901a` took turns, each with its own generator, on seeds 211 to 213, which nothing was tuned to. Cells are the median, and the range.

```
benches/local-cluster.py --ogv BINARY --seed 211 loads "--rate 5000 --seconds 8" "--rate 20000 --seconds 8" \
    "--shape simple --clients 512 --seconds 5"
```

| Load | Version | Landed a second | p99, ms | Server CPU an operation, µs | Memory of all three, GiB | Disk an operation, bytes |
|---|---|---|---|---|---|---|
| 5,000 offered | First | 4,994 | 17 (14 to 50) | 1,166 (1,125 to 1,198) | 3.7 | 1,747 |
| | Now | 4,993 | 14 (14 to 16) | 1,085 (1,059 to 1,098) | 3.1 | 1,288 |
| 20,000 offered, which is too much | First | 17,335 (16,093 to 17,861) | 2,261 (1,860 to 3,260) | 677 (656 to 792) | 6.9 | 1,619 |
| | Now | 18,482 (17,865 to 18,609) | 1,532 (1,516 to 2,064) | 640 (625 to 650) | 6.6 | 1,233 |
| 512 writers, no pause | First | 21,557 (20,683 to 21,804) | 50 (47 to 52) | 385 (369 to 391) | 7.8 | 1,366 |
| | Now | 21,681 (21,078 to 21,841) | 37 (37 to 39) | 375 (369 to 394) | 6.7 | 1,043 |

Overloaded, the first version failed 1 to 9 operations a run, and today's none, but its median is worse: 218 to 285 ms against 45 to 222.

### Landing, beside Git

`taskset -c 0-11 benches/git-landing.py --seconds 4`, with 10,000 files and Git 2.47.3. The generator takes two to three of the 12 cores.

| Writers | Landed a second | p99 | Against Git's best push | Against `fast-import` |
|---|---|---|---|---|
| ogv, 64 | 10,984 to 11,225 | 10 ms | 470 to 490 times | 4.4 times |
| ogv, 512 | 19,783 to 21,231 | 38 to 42 ms | 860 to 890 times | 8 times |
| `git push`, 1; 64 | 22 to 24; 4.7 to 4.9 | | | |
| `git fast-import` | 2,489 to 2,511 | | | |

### The stages of one landing

Processor time of all three nodes together for each landed operation, with the reads before and after it, at 8,000 a second. These are
two profiles, in which each sample goes to a stage by its stack. A floor is the library's own cost on such a core.

This section and the next three were measured at `50f4480` on 12 of the cores, which the nodes shared with the generator. **The machine was busy**
with other work that could use those cores and the disk, at a load of 10 to 57. Ranges are of two runs.

```
RUSTFLAGS="-C force-frame-pointers=yes" cargo build --release
TOKIO_WORKER_THREADS=4 benches/local-cluster.py --files 20000 --rate 8000 stages
```

| Stage | µs | Floor |
|---|---|---|
| Check the signature | 30 | 23 µs in a batch of eight; 37 alone |
| Hash | 10 to 11 | 1 µs a KB |
| Admit | 8 to 9 | 1 to 4 µs a look-up |
| Pack, copy and sync, on three stores | 149 to 163 | 0.4 to 1.3 ms to sync 256 KB: 1.5 to 5 µs a KB on each |
| Cut, fetch and decode the feed | 68 to 69 | |
| Apply, in three views | 55 to 60 | 1.6 µs an insert |
| Reduce for a read, with loading the patches | 35 | [In memory](#reduction) |
| Reduce unread files; checkpoints, commits and digests | 34 to 37 | 0.4 to 2 µs an LtHash update |
| Read | 44 to 46 | [In memory](#reduction) |
| TLS and sockets | 81 to 84 | 6 µs a small request, with the next row |
| Decode, route and answer requests | 75 to 82 | |
| Wake and park threads, and the rest | 152 to 156 | |
| All | 747 to 779 | 70 to 120 µs, before TLS, traffic between nodes and the bytes read |

### As history grows

`TOKIO_WORKER_THREADS=4 benches/local-cluster.py --files 20000 --rate 8000 history 7000 90000 900000`. Commands are timed whole, as medians of nine.
Landing is timed twice in each run, straight after the growth. Memory is the largest node's.

| Operations | 8,300 | 88,000 | 910,000 |
|---|---|---|---|
| `cat`, ms | 4.6 to 5.1 | 6.2 to 7.1 | 5.6 to 6.9 |
| `blame` of the hot file, ms | 6.0 to 6.8 | 8.6 to 9.7 | 10 to 11 |
| `digest`, repeated, ms | 6.2 to 6.3 | 7.2 to 8.4 | 9.0 to 9.2 |
| Landing 5,000 a second: median, ms | 2.8 to 3.0 | 3.0 to 3.2 | 3.1 to 4.6 |
| Its p99, ms | 9 to 14 | 9 to 11 | 10, 17, 17 and **90** |
| Server CPU an operation, µs | 920 to 950 | 970 to 1,020 | 860 to 1,050 |
| Memory, MiB | 810 to 820 | 1,010 to 1,110 | 1,420 to 1,460 |
| Of that, cached files | 230 | 300 | 430 to 440 |
| Restart of all three, until a read is served, s | 0.7 | 0.7 to 0.9 | 0.7 to 1.7 |
| Memory after it, MiB | 490 to 670 | 610 to 760 | 550 to 650 |

At a hundred times the history, landing takes the same processor time, and no read takes twice as long. The p99 of 90 ms came as the machine's load
rose to 50. The 100 s of growth to 910,000 had a p99 of 15 and 43 ms. A restart applies again what came after the view's last commit, which is up to 20 s
of operations whatever the history.

### One crowded file

`benches/local-cluster.py --files 20000 loads "--rate 5000 --seconds 4 --hot-rate 1000 --hot-agents 300"`, and likewise for the others.

| 1,000 of 5,000 operations a second | p99 on it, ms | p99 elsewhere | Most open conflicts | Gone after, ms |
|---|---|---|---|---|
| 300 agents | 6 to 8 | 9 to 10 | 3 to 4 | 100 to 210 |
| 1,200 agents | 6 to 20 | 9 to 21 | 4 to 13 | 0 to 90 |
| 1,200 agents, `--shape append` | 9 to 11 | 10 to 12 | 46 to 52 | 200 to 210 |

With round trips of 60, 100 and 150 ms, 1,200 agents that append as fast as they can beside one `ogv resolve` get **4,406 to 4,532 lines a second** into
the tree, each exactly once. A line is there after 230 to 254 ms at the median, and 500 to 600 ms at p99. The runs last 6 s.

```
cargo build --release -p ogv-client --example appends
benches/local-cluster.py --round-trips 60,100,150 appends
```

### Large work beside small writers

The generator also does the large work. Alone, this load has a p99 of 121 ms, and its rate held over every run.

```
benches/local-cluster.py --round-trips 60,100,150 --files 100000 loads "--rate 3000 --seconds 24 --beside move --beside-files 60000"
benches/local-cluster.py --round-trips 60,100,150 --files 30000 loads "--rate 3000 --seconds 10 --beside binary"
```

| Beside | The small writers' p99 meanwhile, ms | In the run's worst second | The work takes, s |
|---|---|---|---|
| `reformat` of 60,000 files | 126 to 179 | **504 to 598** | 11 to 12 |
| `move` of 60,000 files | 125 to 134 | 157 to 162 | 5.0 to 5.1 |
| `binary` | 125 to 131 | 133 to 138 | 4.7 to 4.8 |
| `long-line` | 130 to 131 | 137 to 142 | 0.3 |
| `reversed` | 123 to 125 | 127 to 134 | 0.2 |
| `checkouts` | 147 to 162 | 155 to 182 | 0.25 |

The reformat opens 10,700 to 12,800 conflicts. Its worst second comes after it has landed, when they are all decided at once, and raises the whole run's p99
to 235 to 289 ms. With `--hot-agents 1200 --hot-rate 1000`, the p99 is 122 to 200 ms on the hot file and 123 to 208 ms elsewhere.

## Full replay and backups

`benches/local-cluster.py --files 20000 --rate 15000 replay` replays about 164,000 operations and 295 MiB, import included, on one idle AMD EPYC core. With
signatures checked, three runs did **29,600 to 31,200 a second** by the clock. Past its first 512 MiB a replay compresses what it sets aside, and is slower.

The rest is processor time on a busy machine, one run each, for 248,667 operations in a bundle of 361 MiB:

```
ogv bench --rate 5000 --seconds 5 --files 20000 --seed 41 && ogv bench --rate 6000 --seconds 45 --files 20000 --seed 42
```

| Work | Processor time | Peak memory |
|---|---|---|
| `bundle export`, without the nodes' share | 0.8 s | 150 MB |
| `--restore` into three nodes, until the stores are written | 16.6 s | 720 MB |

The largest replay is that of [run A](#the-runs).

## The load generator

What [`ogv bench`](../docs/benchmark.md) itself costs, against three local nodes. The machine had four or five times as many busy
threads as cores, so only the processor time means anything, and it is an upper bound.

| Load | Processor time for each landed operation | Landed a second, for each core |
|---|---|---|
| `--rate 4000 --files 50000` on one thread, with the cluster overloaded; three seeds | 210 to 245 µs | 4,100 to 4,700 |
| `--shape simple --clients 512`; one run | about 140 µs | about 7,000 |

## Git

Three public repositories that pass `git fsck`, each checked with `cargo run -p ogv-git --example against_git -- REPO` beside Git 2.47.3.

| | `pallets/flask` | `expressjs/express` | `serde-rs/serde` |
|---|---|---|---|
| Tip | `2ac89889` | `a3714473` | `1023d077` |
| Commits; those with [a token of their own](../docs/git.md#merges-and-reading-at-a-commit) | 5,531; 2,992 | 6,158; 4,403 | 4,358; 3,574 |
| Of 200 evenly spaced commits with a token, trees equal to Git's in bytes and modes | 200 | 200 | 200 |
| Lines at the tip | 36,470 | 26,700 | 45,008 |
| With `git blame`'s author; with its commit | 99.75%; 99.34% | 99.85%; 99.15% | 99.66%; 99.42% |
| Another author: blank lines and brackets | 74 | 30 | 99 |
| Another author: lines that are in their file more than once | 4 | 9 | 11 |
| Another author: the rest | 14 | 2 | 41 |
| Merges with one base that `git merge-tree` merges cleanly | 1,595 | 390 | 786 |
| Replayed with each side as one operation: Git's bytes | 99.50% | 99.74% | 99.87% |
| Git's bytes, and no conflict open | 98.81% | 99.49% | 99.62% |
| Replayed commit by commit: Git's bytes, and no conflict open | 98.87% | 99.74% | 99.75% |
| No conflict, but other bytes than Git's, either way | 0 | 0 | 0 |

A repeated line can be matched with any of its copies, and the two diffs sometimes choose differently. Of the other lines, those looked at
were in files that the two tools pair differently across a move, or had their line endings changed. Where Git merges and ogv opens a
conflict, both sides had nearly always made the same change, such as a cherry-picked fix, among other changes.

Times are of `ogv git import` up to `HEAD~10`, `ogv git export` into an empty repository, and both again for the rest. They are the range of two
runs of a release build, against a local three-node cluster, on 32 AMD EPYC cores that other work kept overloaded (load 32 to 83). They are noisy.

| | Import | Its CPU; memory | Export | Import of the rest | Next export |
|---|---|---|---|---|---|
| flask | 12 to 19 s | 3.6 s; 200 MB | 0.16 to 0.26 s | 0.12 to 0.17 s | 0.05 to 0.13 s |
| express | 15 to 24 s | 4.7 s; 210 MB | 0.10 to 0.11 s | 0.07 to 0.09 s | 0.04 to 0.06 s |
| serde | 13 to 15 s | 4.4 s; 190 MB | 0.08 to 0.15 s | 0.05 to 0.08 s | 0.03 to 0.04 s |
| Generated: 50,000 files, 200 MB, 1,500 commits | 5.5 to 6.4 s | 3.0 s; 360 MB | 3.5 to 3.7 s | 0.09 to 0.11 s | 0.04 to 0.07 s |

Most of an import's time is the wait for one acknowledgement for each commit that gets a token.

## The store

Three stores in one process, on ext4, with round trips of 60, 100 and 150 ms and about 200 packs a second each. An operation is 1,056 bytes, of which 800
are Rust source. One run each, on an AMD EPYC that was heavily loaded with other work. The p99 is that of the store whose nearest peer is 100 ms away.

```
cargo run --release -p ogv-store --example measure TEXT_FILE 1667 60,100,150
cargo run --release -p ogv-store --example history 4000000
```

| Offered to each store, a second | Saved in: median; p99 | Syncs; messages, a pack | On disk, an operation | Ready after a restart | Ready on an empty disk |
|---|---|---|---|---|---|
| 1,667 | 71 ms; 115 ms | 2.27; 2.57 | 519 bytes | 0.25 s | 0.43 s for 26 MB |
| 30,000 | 77 ms; 128 ms | 2.24; 2.58 | 501 bytes | 0.23 s | 2.6 s for 450 MB |

A store of one seat with 4 million packs in 8 GB is ready in 3 ms, from its catalog, and the process peaks at 15 MB. With a cold page cache it reads
one old pack in 0.7 ms, and a whole stream at 416 MB/s.

A run of the simulator takes about 50 ms of one core, so 100,000 seeds take five minutes on 17 cores.

## Working copies

Beside Git 2.47.3, taking turns on 12 AMD EPYC cores, which a local three-node cluster shares. **The machine was busy** with other work, on those
cores and that disk too: its load was 12 to 106, on 32 cores. Every answer is checked. Git has `feature.manyFiles`, the untracked cache and
parallel checkout, and no file-system monitor.

```
taskset -c 0-11 benches/working-copy.py --seed 84    # and 85, 86
```

Ranges over three seeds, in ms. Each seed gives the median of nine or more runs, of three for checkouts, or one run where marked. Git's land is a
local `git commit`; pushing it to a local repository took a further 17 to 25 ms, and 83 to 92 ms in the large tree. ogv's checkouts and syncs
include flushing the files to the disk, and Git's do not.

| Work | ogv, 100 files | Git | ogv, 150,000 files | Git |
|---|---|---|---|---|
| `status`, clean | 6 to 8 | 3 to 4 | 34 to 41 | 95 to 118 |
| Land one line | 10 to 14 | 4 to 7 | 45 to 53 | 87 to 107 |
| Land one line, naming the file | 10 to 14 | 5 to 8 | 16 to 17 | 179 to 200 |
| Check out everything (Git: `clone --shared`) | 22 to 31 | 27 to 39 | 1,532 to 1,618 | 1,500 to 1,841 |
| Check out one project, of up to 500 files | 22 to 30 | | 68 to 83 | |
| First `status` in a new copy (two runs) | 4 to 6 | 3 to 4 | 175 to 182 | 1,115 to 1,875 |
| `import` (one run; Git: `add` and `commit`) | 22 to 144 | 19 to 40 | 4,085 to 4,977 | 16,747 to 32,187 |
| `diff` | 7 to 10 | 2 to 3 | 36 to 45 | 50 to 65 |
| `sync`, one file (Git: `pull`) | 10 to 14 | 14 to 21 | 15 to 19 | 158 to 168 |
| `cat` or `show` | 5 to 10 | 2 to 3 | 8 to 11 | 3 |
| `log -n 10` | 8 to 9 | 2 to 3 | 32 to 42 | 3 |
| `log FILE` | 6 to 9 | 2 to 4 | 13 to 16 | 4 |
| `ls` | 6 to 9 | 2 | 94 to 97 | 36 to 46 |
| `tag`, `conflicts`, `decide` or `diff --from TAG` | 7 to 15 | | 9 to 24 | |
| `watch`, first update | 57 to 60 | | 59 to 61 | |
| Land a tenth of the files (one run) | 11 to 16 | | 1,117 to 1,249 | |
| `sync` that (one run) | 13 to 16 | | 2,919 to 3,739 | |
| `mv` a project; land that (one run) | 5 to 6; 16 to 21 | | 56 to 67; 96 to 99 | |

`blame` was timed on an idle machine with slower cores, with `--files` and no number, on seeds 211 to 213. On the busy one it was 97 to 108 times faster.

| `blame` of 2,000 lines | ogv | Git, with a commit graph | Times faster, to within a twentieth |
|---|---|---|---|
| After 1,000 edits | 17 to 18 | 249 to 268 | 14 to 16 |
| After 10,000 edits | 18 to 20 | 1,593 to 1,866 | 82 to 93 |

A whole-tree `status` or land costs one `stat` a file, as in Git. A small read is slower than Git's, as it makes a TLS connection and several round trips.

On real data: U-Boot's tree (38,570 files and 273 MB, with 252 binaries, 194 executables, 59 links and 2 files with CRLF) went into
nine local nodes in three regions, with round trips of 60, 100 and 150 ms, and a clone from each region equalled it byte for byte.

## The web page

Release builds of `ogv ui` and `ogv serve`, and headless Chromium without a GPU, on 32 AMD EPYC cores that other work kept overloaded (load
78 to 128), so the times are noisy. They are in ms. A view's runs from the change of address to the frame that shows its content, and is the median
of nine, with the longest in brackets. Calls are those made in 15 s of watching the activity view.

```
ogv bench --files 1500000 --rate 30000 --seconds 50 --no-digests &     # the third column's load
ogv bench --files 20000 --shape simple --clients 768 --seconds 36 &    # the fourth's
benches/web-page.py --digests
```

| | 1,000 files, idle | 1.5 million, idle | 1.5 million, 3,600 operations a second | 20,000, 7,500 a second |
|---|---|---|---|---|
| First load, once | 565 | 483 | 620 | 1,043 |
| The top directory (3,000 entries in the large tree) | 47 (73) | 97 (127) | 96 (177) | 92 (124) |
| A file | 67 (92) | 113 (171) | 126 (381) | 122 (232) |
| The hot file, 3,000 lines | 66 (99) | 85 (191) | 118 (184) | 124 (176) |
| History | 63 (76) | 72 (103) | 106 (134) | 99 (167) |
| An operation | 42 (52) | 33 (64) | 62 (118) | 60 (113) |
| Activity | 56 (105) | 82 (107) | 112 (366) | 159 (203) |
| The activity call, every second | 5 (8) | 6 (9) | 73 (174) | 40 (58) |
| Its largest answer | 91 bytes | 91 bytes | 46 KB | 45 KB |
| The list of conflicts, every 3 s | 5 (6) | 7 (8) | 225 (344) | 35 (57) |
| Share of the page's thread, watching activity | 5% | 6% | 6% | 6% |

At the peak, 29,955 operations a second on 24 machines of four cores, the page's calls were timed without a browser. Medians of 15, with the
longest in brackets: the top directory 12 (20), a file 15 (49), the hot file 56 (130), history 73 (163), activity 65 (166) and 44 KB at most, health 119 (167),
and of five lists of conflicts 143 (206).

Just after the
large import, history took 670 ms in a debug build of `ogv ui`, as the newest operations each name thousands of files.

Digests took 79 ms on the small tree. On the large one, the first had not ended after a minute. A later one, after about 250,000 more
operations, took 6.9 s, and the next 123 ms.

## Python and MCP

A release wheel and binary, and three local nodes with TLS and fsync, on 32 AMD EPYC cores that other work kept at a load of
100 to 200. So the rates are floors. Every answer is checked.

```
TOKIO_WORKER_THREADS=4 python benches/agents.py --seconds 3
```

One Python process, in which each asyncio task reads a 50-line file of its own, replaces a line, lands that and gets its
outcome. The ranges are of six runs, in two sittings.

| Tasks | Edits a second | p99 | The process's CPU an edit |
|---|---|---|---|
| 1 | 120 to 275 | 9 to 18 ms | 590 to 1,260 µs |
| 64 | 2,130 to 7,840 | 22 to 90 ms | 120 to 220 µs |
| 256 | 3,060 to 11,670 | 57 to 199 ms | 100 to 180 µs |

Single calls, in ms, as medians of five. MCP is timed through the official Python client, and shows one page where Python
gives everything.

| Call | Small; large | Python | MCP |
|---|---|---|---|
| Read | 50; 80,000 lines | 0.5; 25 | 3.6; 13 |
| Replace text and land | the same | 6.4; 27 | 8.1; 40 |
| Blame | the same | 0.4; 132 | 2.2; 3.0 |
| Undo | the same | 12; 57 | 11; 89 |
| Create files as one change | 3; 5,000 files | 8.1; 193 | 11; 680 |
| List | the same | 0.8; 6.5 | 2.6; 13 |
| List a conflict | 2; 1,000 contenders | 1.6; 38 | 4.2; 25 |
| Decide it | the same | 3.1; 12 | 4.9; 13 |
| Log of that file | 4; 1,002 operations | 1.3; 48 | 3.3; 93 |
