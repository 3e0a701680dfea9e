# Figures of 0.6

These are of builds [just before `60565c50`](what-0.7-starts-from.md), and of loads that were [kinder than today's](true-loads.md). [Performance](../docs/performance.md) has the present ones.

## One machine

Three nodes and the load shared an otherwise idle machine of 32 cores. These are the release builds of `04593fe9` and of 0.5.0, `6101b967`.

### The rate that holds

Each run was `ogv bench --shape SHAPE --rate RATE --seconds 60` on a new cluster, with a new seed and 50 files for each operation a second. Each ended with equal digests.

| | Required | Held | Did not hold | 0.5.0, in one run |
|---|---|---|---|---|
| `peak` | 20,000: missed | **15,000** in three runs of three, with a p99 of 259 to 261 ms | 17,000, once. It landed 11,632, while the host took 5% of the time. | Held 10,000 |
| `fleet` | 10,000: missed | **6,000** in two runs of two, with a p99 of 243 and 253 ms | 7,000 and 8,000, once each. All landed, with a p99 of 537 and 1,098 ms. | Landed 5,372 of 6,000 |

The host took at most 1.5% of the time in the other runs. In [earlier ones](a-full-machine.md#a-minute-at-full-size) where it took 4 to 6%, 15,000 did not hold.

### 0.6 against 0.5

This is `peak` at 6,000 for 20 s on 100,000 files, three times each in turn. Each figure is the median and the range.

| | 0.5.0 | 0.6 | Ratio | Required | Met |
|---|---|---|---|---|---|
| The nodes' processor time an operation, µs | 1,071 (996 to 1,093) | 878 (860 to 918) | 0.82 | 0.45 | No |
| The client's | 607 (561 to 610) | 389 (385 to 411) | 0.64 | 0.45 | No |
| kB sent an operation | 48.0 (46.2 to 49.0) | 16.0 (16.0 to 16.3) | 0.33 | 15 kB | No |
| Disk an operation in one region, bytes | 1,465 (1,453 to 1,478) | 1,459 (1,438 to 1,474) | 1.00 | 1,100 bytes | No |
| p99 of a landing, ms | 260 (254 to 261) | 248 (248 to 249) | 0.95 | 1.15 | Yes |
| The nodes' memory, MiB | 2,966 (2,945 to 3,074) | 3,096 (3,062 to 3,120) | 1.04 | 1.15 | Yes |

The clients of `peak` share a process, and so its copies of files. That saves about a tenth of the bytes.

### Past the limit

![Offered 15,000 to 30,000 a second, 0.6 lands about 13,000. Offered 12,000 or more, 0.5 lands 7,500 to 9,000.](../docs/images/landed.svg)

Each point is the last 10 s of one run of `benches/landed.py`, and those at 6,000 are the medians of the runs above. Its 100,000 files meet more conflicts than a larger tree does, so 15,000 does not hold here.

The burst of [`benches/collapse.py`](../docs/benchmark.md#overload) offers three times the capacity for 20 s, on 50,000 files. It ran three times for each load.

| | Required | `peak` | `fleet` | Met |
|---|---|---|---|---|
| The capacity that was assumed | | 14,000 | 7,500 | |
| One run of 20 s at that rate: its p99; edits held | | 1,425 ms; 12.7% | 257 ms; 11.6% | |
| Landed in the burst, of the capacity | 90% | 83, 85, 83% | 85, 91, 83% | No |
| Edits held in the burst | 1.5 times that share | 9.2% in each | 9.9 to 10.3% | Yes |
| A steady load is back at its pace after | 5 s | 3 to 4 s | 3 to 4 s | Yes |

The capacities come from earlier builds, and that of `peak` was somewhat too high for this one. [The journal](what-a-burst-costs.md) says where the rest goes.

Not measured: the hot file at its full rate, the cost of a held edit, one sponsor's p99 beside another's load, 24 nodes on one machine, and landing against `git fast-import`.

## Separate machines

These are virtual machines of eight cores and 32 GiB, a third in each region, with 1.5 million files and the generators on others.
Their hosts took 10 to 19% of their time, and over half of some machines'. Their network's tunnel took about a core of each.
Each run was made once, on a release build of 0.6. [The journal](the-last-full-runs.md) has them all, with their commits and the causes of the misses.

The long run is `peak` at 30,000 a second on 48 machines, from an empty cluster. In its first ten minutes it had a crash, a power cut, a freeze of 8 s, a slow disk and a lost disk.
Its build is `b60e2371`. The release differs by some fixes, of which one makes a keep [dearer](a-move-in-two-changes.md).

| | Required | Measured | Met |
|---|---|---|---|
| `peak` at 30,000 a second, to 80 million operations, through those faults | On 96 cores | The long run, on 384 cores, landed all of it for 22 minutes, with a p99 of 791 ms. It then fell behind, and landed 24,100 in its last 5 minutes. It ended with 81.6 million operations. Every region's digests equalled a full replay, and each had all 67 million whose acknowledgement was recorded. | No |
| The same on fewer machines | | 192 cores landed 29,700 for 11 minutes, with a backlog of up to 14 s of the load. 96 cores landed 19,000 on an earlier build. | No |
| `fleet` at 30,000 for 15 minutes | On 192 cores | They landed 12,000 for 3 minutes, with a p99 of 21 s. | No |
| p99 to land one file, beyond the nearest round trip: calm; in the minute of each fault | 60; 150 ms | 328 ms; 0.5 to 4.8 s | No |
| p99 to land a change to several files, calm | 6 round trips | 14 | No |
| Longest stall when a node dies or freezes | 350 ms; 1 s for several files | 13 to 90 s. It was 3.6 s while calm. | No |
| Backlog gone after a region's partition of 60 s | 90 s | `global`, at 30,000 on 384 cores: half was left after 2 minutes. `regional`, at 15,000 on 192: a twentieth was, and all landings stopped for 2 to 4 s at the heal. | No |
| A restarted node is back at its p99; a lost disk is rebuilt | 15 s; 8 minutes, at 80 million | It serves in 6 to 9 s at 7 to 11 million; 3 minutes at 20 million | Not shown |
| The first page of `conflicts`, beside the load | 0.5 s | Median 0.14 s, p99 3.3 s, in the first 10 minutes | No |
| `log` or `undo` by author at full size; 60,000 a second; 1,000 nodes | | Not run | No |

### Backups

These were taken beside `peak` at 30,000 on 48 machines, from another machine, once each. The load's p99 was 0.5 to 0.7 s during the first, and up to 1 s during the others.

| `bundle export` | Size | Seconds |
|---|---|---|
| All of about 10 million operations, with the import of 1.5 million files | 19.6 GiB | 154 |
| With `--base`, 198 s later | 7.4 GiB | 49 |
| With `--base`, 49 s later | 1.8 GiB | 10 |

A restore of that size was not timed. It needs room for the bundle, the new data, and twice the history in `TMPDIR`.

## Building

These are of `ece7dfac`, on an otherwise idle virtual machine with 32 cores of an AMD EPYC, with the packages already fetched. Each is the median and range of three runs.

| | Aim | Measured | Met |
|---|---|---|---|
| Processor time of `cargo install --locked --path crates/cli`, from nothing | Half of 0.5.0's | 45 minutes (40 to 51), or 0.65. In turn with it, 0.5.0 took 69 (66 to 73). | No |
| The wait for that | | 152 s (143 to 197), against 257 (251 to 292) | |
| [`ogv-small`](../CONTRIBUTING.md#timing-a-change) on four cores, after a new line in `view/src/apply/mod.rs` | 90 s | 13 s (13 to 14) | Yes |
| The same in `node/src/ingest/admit.rs` | 90 s | 55 s (55 to 56) | Yes |
| The same in `node/src/ingest/packer.rs` | 90 s | 56 s (55 to 57) | Yes |

The first build of `ogv-small` takes 41 minutes of processor time. Its three runs were side by side, and each of its edits had four cores of its own.
