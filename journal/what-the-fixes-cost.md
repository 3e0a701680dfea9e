# What the fixes of 0.3.0 cost

Two builds took turns on an idle machine of 32 cores, three times each, with two loads:

```sh
benches/local-cluster.py --round-trips 60,100,150 --files 50000 loads "--rate 5000 --seconds 8 --no-digests"
benches/hot-file.py overwrite --agents 300 --open 1000 --seconds 10 --ordinary-seconds 3
```

Every run is here. `e1c6ebc` has about four fifths of the fixes.

| Commit | `ogv bench`: server µs an operation | p99, ms | Calls an operation | Hot file: server µs an edit | p99, ms |
|---|---|---|---|---|---|
| `f4552cc`, which is 0.2.0 | 1,072; 1,217; 1,214 | 365; 371; 369 | 3.2 | 3,105; 3,553; 3,516 | 127; 135; 135 |
| `5aa2098`, in turn with it | 2,924; 2,729; 2,521 | 778; 557; 379 | 3.6 to 3.7 | 6,260; 5,918; 6,170 | 236; 233; 235 |
| `e1c6ebc` | 2,407; 2,381; 2,463 | 383; 379; 379 | 3.7 | 5,769; 5,696; 5,811 | 141; 150; 142 |
| `4ed5578`, in turn with it | 2,450; 2,392; 2,553 | 383; 379; 381 | 3.7 | 6,054; 5,610; 6,188 | 237; 234; 240 |
| `f4552cc` | 1,313; 1,308; 1,220 | 375; 373; 371 | | 3,868; 3,515; 3,770 | 142; 137; 138 |
| `1a4f806`, in turn with it | 2,304; 2,493; 2,489 | 379; 379; 393 | | 6,192; 5,919; 6,447 | 231; 232; 240 |
| `f4552cc` | 1,083; 1,176; 1,453 | 367; 369; 387 | 3.2 | 3,462; 3,307; 3,632 | 139; 141; 141 |
| `640d66b`, in turn with it | 2,678; 2,923; 2,708 | 385; 1,483; 782 | 3.9 to 4.0 | 5,412; 6,704; 5,733 | 229; 255; 235 |
| `f4552cc` | 1,153; 1,111; 1,120 | 369; 367; 367 | 3.2 | 3,148; 3,244; 3,338 | 132; 137; 136 |
| `27b0904`, in turn with it | 2,408; 2,605; 2,615 | 383; 389; 395 | 4.0 to 4.1 | 5,915; 6,082; 6,227 | 236; 232; 237 |

- **Processor time has doubled under both loads,** and that was so at `e1c6ebc` already. We have not found which fix it is. Bytes sent rose from 21 to 33 kB an operation,
  so the watchers' new reads are the first suspect. An edit to a file of its own, which the hot file's script measures first, costs about the same: 1,280 to 1,440 µs then, and 1,350 to 1,390 now.
- **The hot file's p99 rose by 95 ms** after `e1c6ebc`, which is about the round trip that a stale edit now takes to tell the other nodes of its hold.
- **One wrong answer came in each of three runs** of the hot file, two of `e1c6ebc` and one of `4ed5578`: a result was held and named no conflict. `82fd3f7` has since mended one
  cause of that, which the simulator found, and six later runs had none.
- **`640d66b` costs about a tenth more again** under `ogv bench`, with more calls. In its two runs with a high p99 the host kept the machine's processors waiting, for 42 s and 21 s in all. 0.2.0 hardly showed a wait of 15 s, so this build has less room.
- **`27b0904` costs about the same.** The commits after it change only undo, merges, working copies, MCP, a rule for grants and one check of a hedged write, and were not timed.
