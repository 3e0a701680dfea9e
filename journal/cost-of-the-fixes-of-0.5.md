# What the fixes of 0.5 cost

**After the fixes, the client takes over twice the processor time, and the nodes a quarter to a half more.** `peak` at 6,000 no longer holds: its p99 went from under 250 ms to over 700, against a limit of 500. These figures are of the two calm pairs of runs. We did not profile it, or find which commit is the cause.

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

## A lead

In one small run of `fleet` with each build (500 a second, 2,000 files, a busy machine), nodes sent 80,700 bytes an operation, against 28,057. The client's new time went to the keyed hashes with which it decodes operations.
So it now fetches whole operations. The likeliest cause is the fixes that have a decision read its rivals' changes, such as [that of lines moved from another file](bugs/keep-loses-no-line-moved-from-another-file.md). That is not proved.
