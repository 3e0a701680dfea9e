# What the fixes of 0.5 cost

**In [the latest measurement](#the-fourth-measurement), the client takes about 40% more processor time than in 0.4.0, and the nodes about 9% more.** `peak` at 6,000 holds.
The first two found over twice the client's time, a quarter to a half more on the nodes, and a p99 of `peak` past its limit. We did not profile it, or measure which commits made either difference.

## The first measurement

`8d02a17a406ffb49be16d54501ab222b8b666750` (before) and `5b0ea989c0143ee1d400c15c22ab1a436f444f8b` (after) took turns, three times each with no warmup, on an otherwise idle virtual machine of 32 cores (AMD EPYC).
Each load had a new cluster of three nodes, and the default seed. Each build ran its own generator; `crates/bench` is the same in both. No answer was wrong, and no operation failed, though some were missed in the third pair.

```sh
cargo build --release -p ogv
PYTHONPATH=benches python3 -u - <<'EOF'
from harness import BUILT, local_cluster
for shape, rate, files in ("peak", 6000, 100000), ("fleet", 3000, 50000):
    with local_cluster(BUILT, round_trips="60,100,150") as cluster:
        r = cluster.json("bench", f"--shape={shape}", f"--rate={rate}", f"--files={files}", "--seconds=12")
        s = r["servers"]
        print(shape, *(f"{k}={r[k]:.2f}" for k in ("landed_per_s", "p50_ms", "p99_ms", "generator_cores")),
              *(f"{k}={s[k]:.0f}" for k in ("cpu_us_per_op", "disk_bytes_per_op")),
              f"MiB={s['peak_memory_bytes'] / 2**20:.0f}", *(f"{k}={r[k]}" for k in ("wrong", "failed", "missed")))
EOF
```

| Load | Pair | Build | Landed a second | p50, ms | p99, ms | Nodes' µs an operation | Client's cores | Nodes' MiB | Disk an operation, bytes | Missed |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak` at 6,000 | 1 | Before | 5,927 | 86 | 248 | 925 | 2.40 | 2,190 | 1,349 | 0 |
| | | After | 5,830 | 190 | 807 | 1,195 | 5.34 | 2,735 | 1,399 | 0 |
| | 2 | Before | 5,930 | 83 | 245 | 800 | 2.18 | 2,175 | 1,463 | 0 |
| | | After | 5,852 | 171 | 721 | 1,213 | 5.34 | 2,662 | 1,370 | 0 |
| | 3 | Before | 4,409 | 1,778 | 5,407 | 1,741 | 3.18 | 3,100 | 1,183 | 10,093 |
| | | After | 4,340 | 1,368 | 6,357 | 1,759 | 4.94 | 2,956 | 1,318 | 11,664 |
| `fleet` at 3,000 | 1 | Before | 2,982 | 78 | 238 | 1,668 | 2.26 | 1,845 | 1,543 | 0 |
| | | After | 2,971 | 112 | 342 | 2,077 | 4.97 | 2,153 | 1,751 | 0 |
| | 2 | Before | 2,982 | 77 | 237 | 1,530 | 2.07 | 1,875 | 1,675 | 0 |
| | | After | 2,968 | 114 | 367 | 2,126 | 4.96 | 2,092 | 1,489 | 0 |
| | 3 | Before | 2,978 | 97 | 270 | 1,870 | 2.53 | 1,955 | 1,544 | 0 |
| | | After | 1,857 | 1,729 | 6,390 | 3,615 | 3.58 | 2,427 | 1,632 | 9,839 |

In the third pair the host kept the cores waiting about as long as they ran, so it says little of the builds. These times are of whole runs, with both loads and their setup.

| Build | Elapsed, s | Processor, s | Cores kept waiting by the host, s |
|---|---|---|---|
| Before | 53.6; 51.9; 64.3 | 309; 276; 399 | 0.16; 0.13; 356 |
| After | 57.3; 58.4; 85.9 | 435; 438; 646 | 0.17; 0.21; 651 |

The highest rates that hold were not measured again.

## The second measurement

The command, the kind of machine and the build before are the same. After is `4b6895b88d37375a39c30363e7dfb0a8b1f0ccbe`, whose `crates/bench` is still unchanged. Again they took turns, three times each with no warmup. All three pairs were calm. No answer was wrong, and no operation failed.

| Load | Pair | Build | Landed a second | p50, ms | p99, ms | Nodes' µs an operation | Client's cores | Nodes' MiB | Disk an operation, bytes | Missed |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak` at 6,000 | 1 | Before | 5,928 | 86 | 248 | 934 | 2.44 | 2,211 | 1,436 | 0 |
| | | After | 5,808 | 167 | 1,892 | 1,205 | 5.21 | 2,686 | 1,409 | 346 |
| | 2 | Before | 5,930 | 84 | 246 | 853 | 2.30 | 2,188 | 1,327 | 0 |
| | | After | 5,809 | 177 | 725 | 1,178 | 5.29 | 2,685 | 1,419 | 0 |
| | 3 | Before | 5,930 | 85 | 247 | 865 | 2.30 | 2,200 | 1,525 | 0 |
| | | After | 5,830 | 212 | 502 | 1,266 | 5.48 | 2,813 | 1,354 | 0 |
| `fleet` at 3,000 | 1 | Before | 2,981 | 77 | 238 | 1,539 | 2.09 | 1,882 | 1,761 | 0 |
| | | After | 2,978 | 118 | 346 | 2,250 | 5.18 | 2,090 | 1,575 | 0 |
| | 2 | Before | 2,982 | 77 | 239 | 1,616 | 2.17 | 1,881 | 1,568 | 0 |
| | | After | 2,977 | 117 | 346 | 2,125 | 5.07 | 2,078 | 1,581 | 0 |
| | 3 | Before | 2,981 | 76 | 236 | 1,481 | 2.01 | 1,830 | 1,612 | 0 |
| | | After | 2,964 | 119 | 373 | 2,186 | 5.23 | 2,135 | 1,598 | 0 |

| Build | Elapsed, s | Processor, s | Cores kept waiting by the host, s |
|---|---|---|---|
| Before | 53.1; 53.1; 52.3 | 299; 294; 283 | 0.16; 0.20; 0.11 |
| After | 58.7; 58.4; 58.2 | 440; 434; 467 | 0.35; 0.23; 1.09 |

By the medians, the client takes 2.3 times the cores in `peak` and 2.5 times in `fleet`, and the nodes 39% and 42% more time an operation. `peak` was over the limit of 500 ms in all three runs, once barely. `fleet` was under it in all three.
The two builds after did not take turns with each other, so a small cost of the later fixes would not show.

## The third measurement

The command, the kind of machine and the build before are the same. After is `b631318d5a4966d26dacb6e46f4fa8e649d468f1`, whose `crates/bench` is still unchanged. Again they took turns, three times each with no warmup. No answer was wrong, and no operation failed or was missed.

| Load | Pair | Build | Landed a second | p50, ms | p99, ms | Nodes' µs an operation | Client's cores | Nodes' MiB | Disk an operation, bytes | Missed |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak` at 6,000 | 1 | Before | 5,929 | 86 | 248 | 879 | 2.31 | 2,241 | 1,425 | 0 |
| | | After | 5,918 | 104 | 297 | 1,156 | 4.08 | 2,385 | 1,336 | 0 |
| | 2 | Before | 5,927 | 86 | 248 | 922 | 2.47 | 2,230 | 1,395 | 0 |
| | | After | 5,923 | 94 | 254 | 981 | 3.39 | 2,323 | 1,375 | 0 |
| | 3 | Before | 5,929 | 85 | 247 | 874 | 2.36 | 2,173 | 1,376 | 0 |
| | | After | 5,924 | 94 | 256 | 988 | 3.43 | 2,281 | 1,421 | 0 |
| `fleet` at 3,000 | 1 | Before | 2,981 | 77 | 239 | 1,638 | 2.22 | 1,814 | 1,548 | 0 |
| | | After | 2,980 | 81 | 242 | 1,833 | 3.11 | 1,978 | 1,548 | 0 |
| | 2 | Before | 2,980 | 77 | 237 | 1,540 | 2.08 | 1,783 | 1,573 | 0 |
| | | After | 2,982 | 82 | 243 | 1,876 | 3.20 | 1,958 | 1,586 | 0 |
| | 3 | Before | 2,982 | 77 | 237 | 1,540 | 2.05 | 1,818 | 1,683 | 0 |
| | | After | 2,981 | 82 | 243 | 1,879 | 3.11 | 1,982 | 1,716 | 0 |

In the first run after, the host kept the cores waiting 4.6 s, against under 1 s in the others. That run also had the worst `peak`. We do not know whether the wait is the cause, and the run counts in the medians.

| Build | Elapsed, s | Processor, s | Cores kept waiting by the host, s |
|---|---|---|---|
| Before | 52.7; 53.2; 53.0 | 298; 301; 294 | 0.75; 0.15; 0.13 |
| After | 54.0; 53.0; 53.2 | 366; 341; 344 | 4.60; 0.18; 0.26 |

By the medians, the client takes 45% more cores in `peak` and 50% more in `fleet`. The nodes take 12% and 22% more time an operation, and 4% and 9% more memory. In each of these, and in p50 and p99, every run after was worse than every run before. In the worst pair of `peak`, the client took 77% more cores and the nodes 32% more time.
Both loads were under the limit of 500 ms in all three runs, so `peak` at 6,000 holds again in these runs of 12 seconds.

The cost is less than in the second measurement, where the client took 2.3 and 2.5 times the cores, and the nodes 39% and 42% more time. The builds after did not take turns with each other, but the build before gave about the same figures both times. We did not measure which commit lowered the cost, or the highest rates that hold.

## The fourth measurement

The command, the kind of machine and the build before are the same. After is `ad48d326d5bab3fd6308bab3ea2f4f2d11fb4957`, whose `crates/bench` is still unchanged. Again they took turns, three times each with no warmup. No answer was wrong, and no operation failed or was missed.

| Load | Pair | Build | Landed a second | p50, ms | p99, ms | Nodes' µs an operation | Client's cores | Nodes' MiB | Disk an operation, bytes | Missed |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak` at 6,000 | 1 | Before | 5,927 | 87 | 249 | 964 | 2.48 | 2,194 | 1,463 | 0 |
| | | After | 5,928 | 97 | 260 | 1,028 | 3.55 | 2,313 | 1,419 | 0 |
| | 2 | Before | 5,930 | 84 | 246 | 847 | 2.29 | 2,218 | 1,447 | 0 |
| | | After | 5,915 | 96 | 256 | 1,016 | 3.46 | 2,552 | 1,379 | 0 |
| | 3 | Before | 5,928 | 86 | 248 | 933 | 2.50 | 2,203 | 1,297 | 0 |
| | | After | 5,922 | 94 | 257 | 988 | 3.38 | 2,296 | 1,419 | 0 |
| `fleet` at 3,000 | 1 | Before | 2,982 | 76 | 236 | 1,502 | 2.03 | 1,799 | 1,612 | 0 |
| | | After | 2,982 | 80 | 241 | 1,690 | 2.92 | 1,869 | 1,576 | 0 |
| | 2 | Before | 2,980 | 78 | 239 | 1,633 | 2.20 | 1,827 | 1,672 | 0 |
| | | After | 2,982 | 81 | 243 | 1,779 | 3.04 | 1,897 | 1,674 | 0 |
| | 3 | Before | 2,981 | 77 | 238 | 1,628 | 2.16 | 1,823 | 1,586 | 0 |
| | | After | 2,979 | 81 | 243 | 1,805 | 3.06 | 1,839 | 1,628 | 0 |

All three pairs were calm: the host kept the cores waiting under 0.2 s in every run.

| Build | Elapsed, s | Processor, s | Cores kept waiting by the host, s |
|---|---|---|---|
| Before | 52.8; 52.8; 53.6 | 300; 295; 310 | 0.12; 0.15; 0.18 |
| After | 53.9; 53.3; 54.0 | 334; 339; 345 | 0.14; 0.15; 0.13 |

By the medians, the client takes 40% more cores in `peak` and 41% more in `fleet`. The nodes take 9% more time an operation in both, and 5% and 3% more memory. In each of these, and in p50 and p99, every run after was worse than every run before. The nodes' 9% is rough: in `peak` it is 83 µs, and the runs before differ by up to 117. In the worst pair of `peak`, the client took 51% more cores, and the nodes 20% more time and 15% more memory.
Both loads were under the limit of 500 ms in all three runs, so `peak` at 6,000 still holds in these runs of 12 seconds.

The ratios of processor time are lower than in the third measurement, where the client took 45% and 50% more cores, and the nodes 12% and 22% more time. That does not show a gain. The builds after did not take turns with each other, and the build before took 4 to 6% more in those four figures this time. The medians after are 1% (client) and 3% (nodes) higher than last time in `peak`, and 2% and 5% lower in `fleet`. We did not measure the highest rates that hold.

## A lead

In one small run of `fleet` with each build (500 a second, 2,000 files, a busy machine), nodes sent 80,700 bytes an operation, against 28,057. The client's new time went to the keyed hashes with which it decodes operations.
So it now fetches whole operations. The likeliest cause is the fixes that have a decision read its rivals' changes, such as [that of lines moved from another file](bugs/keep-loses-no-line-moved-from-another-file.md). That is not proved.

## What the code suggests

**This section is only read, at `4b6895b8`, and not measured.** No build left out a single fix, and no calls were counted. The reading followed the new fetches of operations in `crates/repo/src` that lands and decisions reach. It did not cover branches, most of undos, or the nodes.

The likeliest cause is `aebf5cad`, "Lose no line or path in decisions and undos", in what is now [`moves/in_decision.rs`](../crates/edit/src/moves/in_decision.rs). That runs when a decision keeps a held side, as the generator's authors do in up to half of their first decisions.

- Before, it fetched only the operations of later writers in the contested stretch, of which there are none as a rule.
- Now it also fetches each claimed rival in the tree. If that adds lines, it fetches the rival's whole change, and traces the removed lines of every edit in it, in all its files.
- To trace a line, [`Tracer`](../crates/repo/src/history/trace.rs) fetches the whole operation that wrote it. For a line that is as it was imported, that is an operation of the import, which creates many files at once.
- Each share of the edits has a new `Tracer`, and none outlives the call. So the same operation can be asked for several times in one decision, and again in the next.

That would explain both the bytes and the hashes of the lead. These fixes also add calls:

| Commit | File | What it adds | Could it be the main cause? |
|---|---|---|---|
| `5014aaf4`, `bdaa7bcc` | `dropped.rs`, `spent_lines.rs` | Fetches the operations that made a merge's gaps, which may also be the import's | Less likely: only when an outcome shows an edit that another's decision has settled with hunks of its own |
| `1f67b893` | `twins.rs` | Fetches the operations that a land has replaced, and those that they replaced | Unlikely: only for lands labelled as replacing others |
| `f9128387` | `own.rs` | Fetches the operations of the contenders in the tree, for an author who has signed no contender | No: it came after the first measurement |
| `b5be8126` | `lists.rs` | Up to two calls for each stale insertion: a read of the rules, and a second send where the first would have been held | No: it came after the first measurement, and it reads a file, not operations |
