# The figures of 0.2

These were measured on `f4552cc` and the commits before it, against the targets of that time. [Performance](../docs/performance.md) has the present ones.

## Against the targets

The last column names the method, which is [below](#the-methods).

| On separate machines | Required | Measured | Met | Method |
|---|---|---|---|---|
| `peak`, landed a second | 30,000 on 36 cores, to 80 million | 15,000 on 96 cores, for 150 s. Offered 20,000, it fell behind, and offered 30,000, it fell to about 5,000. | No | Peak |
| The same, with faults | The same | It held through a crash. But at both 8,000 and 15,000, a freeze of 8 s made it **fall to 2,000, and it did not recover** under the load. | No | Faults |
| Longest stall when a node dies | 350 ms | 690 ms for one file, at 8,000 a second | No | Faults |
| A restarted node serves; a lost disk is rebuilt | 5 s; 8 minutes, at 80 million | 2.2 s; 71 s, at under 2 million | Unknown | Faults |
| `fleet`, landed a second | 30,000 on 48 cores, to 80 million | 4,000 on 72 cores, for 10 minutes, with a p99 that rose from 0.36 to about 0.6 s. Offered 10,000, it landed 5,000. | No | Fleet |
| Server CPU an operation | 400 µs | 2,700 µs for `peak`; 5,700 for `fleet` | No | Peak, Fleet |
| Disk an operation, in one region | 1.2 KB | 1.9 KB; 2.2 KB | No | Peak, Fleet |
| Memory of all nodes | 70 GiB at 80 million | 52 GiB at 2 million, with caches still filling | Unknown | Peak |
| p99 for one file, beyond the nearest round trip | 30 ms | 246 ms; 177 ms. 52 ms for `peak` at 8,000. | No | Peak, Fleet, Faults |
| p99 for several files, in round trips | 6 | 16; 15 | No | Peak, Fleet |
| Changes seen half applied; edits displaced after 2 s | None | None; none. In the runs that fell to 2,000: none; up to 6. | While the load holds | All |
| Beside the load: the first page of `conflicts`; `digest` | 0.5 s; 5 s | p99 0.37 s; 2.4 s | At this load | Fleet |
| Beside the load: `log` by author, label or path; `undo` by label | 1 s at 80 million | At most 0.3 s; 0.8 s, at 3 million | At this size | Fleet |

| On one machine | Required | Measured | Met | Method |
|---|---|---|---|---|
| Server CPU an operation at 5,000 a second | Half of 0.1's | 1,150 µs (1,000 to 1,520). 0.1: 750 (660 to 1,210). | No | Local |
| Landed a second, of 15,000 offered | | 9,400 (5,200 to 9,900). 0.1: 14,200 (11,500 to 14,800). | | Local |
| Memory of the nodes at 5,000 a second | A third of 0.1's | 2.9 GiB. 0.1: 4.3 GiB. | No | Local |
| 300 Python agents on one file, 1,000 a second, 1,000 conflicts open | All land, at 3 times an ordinary edit's CPU | 99% land in time, at 2.4 times | Nearly | `benches/hot-file.py overwrite` |
| Their edits that are read back as applied, and then displaced | 6% | 1.6% | Yes | The same |
| 300 appenders: p99 until the line stays in the tree | 0.6 s | 0.43 s | Yes | `benches/hot-file.py append` |
| Landing beside, showing or deciding a conflict, from 10 to 10,000 open | Within 3 times | Within 1.5 times | Yes | `benches/growth.py conflicts` |
| Undo, against landing the same change | 4 times | 1.8 to 2.3 times, after up to 10,000 edits | Yes | `benches/growth.py undo` |
| Landing, against `git fast-import` | 3 times, on 40-line files | 3.4 times, on the benchmark's larger files | Unknown | `benches/git-landing.py` |
| A node's CPU for a landing over HTTP, against the Rust client's | 3 times | 4.3 times | No | [Below](#the-transport-and-http) |
| `grep` for a rare word in 150,000 files, against `rg` | As fast | 5 to 12 times faster, after a node's first search | Yes | [Below](#search) |
| `git import` of 17,000 commits, with round trips of 20 to 40 ms | 60 s | 26 s | Yes | [Below](#git) |

These have not been measured for this version: any history of over 6 million operations, more than 24 machines, `regional` placement at a real load, the backlog after a cut at a real load,
and the times of working copies.

### The methods

| Method | How |
|---|---|
| Peak | 24 machines of four cores, eight in each region, with round trips of 60, 100 and 150 ms. `ogv bench --rate 15000 --files 1500000 --seconds 150`, from 13 other machines. The stock build of `2a47a32`, with default settings. |
| Faults | The same machines, for 330 s, with the build of `5c2f1e3` less some fixes to decisions. One node was killed for 5 s, one frozen for 8 s, and one lost its disk. The run at 15,000 began with 2,200 conflicts open, and was stopped after 10 minutes. This build was also the one that was offered 20,000. |
| Fleet | 18 such machines, as 7, 6 and 5. `ogv bench --shape fleet --rate 4000 --files 500000 --seconds 600`, from 10 others, with `2a47a32`. The run that was offered 10,000 had 1.5 million files, and was stopped early. |
| Local | Three nodes and the generator on 32 cores, with those round trips and 200,000 files: `benches/local-cluster.py --round-trips 60,100,150 --files 200000 loads "--rate 5000 --seconds 8 --no-digests"`, then 10,000 and 15,000 for 10 s each. The stock builds of 0.1 and of `8b0995a` or `067e5da` took turns, six times. Cells are the median and the range. The worst runs are from times when the host was busy. |
| A script | One run, on three local nodes, with a release build without link-time optimisation. Other work loaded the machine, and some runs kept their data in memory, so trust the ratios more than the times. |

Each run on separate machines was made once. They were AMD EPYC virtual machines with 4 GiB a core, whose speed can differ by a factor of two. Their network ran through a tunnel, which took about
0.5 of a core on each and is not in the CPU figures. The Peak and Fleet runs ended with equal digests in all regions, and so did the Faults run at 8,000. Digests were not compared in the others.

## Python and MCP

These are single calls on one file of 30,000 lines with 1,000 open conflicts, in ms, by `benches/interfaces.py 1000`. With 10 open they take 8 to 26% less.

| | Land | Show a conflict | Decide it |
|---|---|---|---|
| Python | 4.7 | 2.3 | 2.0 |
| MCP | 6.2 | 2.5 | 1.6 |
| HTTP | 3.7 | 4.3 | 5.3 |
| The command line | 20 | 13 | 13 |

`benches/agents.py` measures the rate of one Python process, and `benches/web-page.py` the times of the web page.

## The transport and HTTP

A node with two threads spends 147 µs on a landing by the Rust client, and 639 µs on one over HTTP. The node does the client's work too: it unpacks the file and drafts the operation.

```sh
cargo run --release -p ogv-server --example http_against_frames URL KEY_FILE
```

## Search

These are from a shared 32-core machine, with eight cores set aside. The first table is for one node with 150,000 of the benchmark's files, against ripgrep 13 on a warm
checkout. `benches/search.py --made 150000` sets that up. The times are of whole commands, by `hyperfine`.

| Search | `ogv grep` | `rg` |
|---|---|---|
| A rare word of 6, 9 or 13 letters | 48, 22, 29 ms | 246, 257, 264 ms |
| The same, as the first search since the node started | 2.5 s | |
| `\d{12}`, which has no word | 1.2 s | 0.43 s |
| `return`, printing 1.9 million lines | 14.6 s | 1.9 s |

Sieves take 565 bytes a file. With `peak` at 2,000 a second on three local nodes, keeping them current took 2.4 to 3% of the nodes' CPU. Beside twelve clients with a costly pattern,
every edit still landed, but the p99 went from 44 to 88 ms (`benches/search.py --beside 20000`). Search has not been measured beside the full peak.

`benches/commands.py 300 100000` times searching, reading the past, landing on a condition and granting keys, through each interface. At either size, the slowest median was 84 ms,
for a `sync` and a `land --if-unchanged` on the command line.

## Git

Each of these public repositories was checked against Git with `cargo run --release -p ogv-git --example against_git -- REPO`.

| | `pallets/flask` | `expressjs/express` | `serde-rs/serde` | `rust-lang/cargo` |
|---|---|---|---|---|
| Commits; lines | 5,531; 36,470 | 6,158; 26,700 | 4,358; 45,008 | 23,077; 448,890 |
| Lines with `git blame`'s author; with its commit | 99.90%; 99.84% | 99.69%; 99.63% | 99.86%; 99.61% | 99.85%; 99.78% |
| Lines wrongly given to a merge | 1 | 0 | 0 | 0 |
| Tags that have Git's tree | All 63 | All 277 | All 321 | Not run |
| Undoing the busiest author; undoing that, which restores the digests | 0.8 s; 0.2 s | 1.2 s; 0.5 s | 1.1 s; 0.4 s | 3.2 s; 1.9 s |
| Clean Git merges that give the same bytes and no conflict | 98.81% | 99.49% | 99.62% | Not run |
| Lines of edited files on which a mirror's `git blame` agrees with `ogv blame` | 99.68% | 99.95% | 99.78% | Not run |

A repeated line can be matched with any of its copies, and the two tools sometimes choose differently. The import that was timed is of Cargo up to `40ce8ace`, which has 17,164 commits.

## Wide changes

Beside eight other writers on three local nodes, a reformat of 60,000 files took 7.8 s, a move of as many 3.3 s, and its undo 4.1 s. Each was whole at every cut that was read.
The others' median stayed at 3 ms. Their p99 was 4 s during the reformat, and 230 ms otherwise.

```sh
cargo run --release -p ogv-client --example wide -- URL 60000 8
```
