# Figures of 0.4

These were not measured again for 0.6.

## Branches

| | Required | Measured | Met | Method |
|---|---|---|---|---|
| `peak` beside 9,000 open branches and 100 protected paths, against none | Within 10% | The same rate and p99. The nodes' time is from 6% less to 1% more. | Yes | `benches/branches.py beside --rate 5000`, three pairs |
| Merges a second, with 20 protected directories and tests of 1 s | 100 | 241 with a queue for each directory; 91 with one for all | With 20 queues | `benches/branches.py queue`, once, on a busy machine |
| `switch` between two small branches in 150,000 files | As fast as Git | 174 ms against 248 | Yes | The median of 19, on a busy machine |
| Landing or reading on a branch, against main | Twice | At most 1.32 times | Yes | Below |

`python -m benches.branches` reads and edits a file of 300 lines, on main and on branches of up to 25 works in turn, with three nodes on one busy machine. It was run once.
Each call first asks for the latest token, on both sides, so bare calls differ by more. Each figure is the branch's median over main's.

| Interface | A read's time | Its processor | A land's time | Its processor |
|---|---|---|---|---|
| Command line | 1.14 | 1.08 | 1.12 | 1.15 |
| Python | 1.21 | 1.09 | 1.14 | 1.08 |
| MCP | 1.26 | 1.22 | 1.23 | 1.14 |
| HTTP | 1.32 | 1.22 | 1.26 | 1.19 |

## Git

### A long history

These are on `golang/go`, with 69,678 commits, three local nodes and all data in memory. Other work had the machine several times over, which slows ogv's parallel work more than Git's.
Times are the range of two to six runs, beside Git 2.47 with no commit graph. `benches/long-history.py REPO` runs the same commands.

| | ogv | Git | Required | Met |
|---|---|---|---|---|
| `log --grep`, 49 matches | 1.3 to 1.7 s | 0.9 to 1.0 s | As fast | No |
| The same, 10,626 matches | 2.3 to 3.1 s | 0.9 to 1.3 s | As fast | No |
| The same for `[0-9]{9}x`, which starts with no fixed text | 9 to 11 s | 1.2 to 1.9 s | As fast | No |
| `log src/net/http` | 1.1 to 1.3 s | 1.5 to 2.0 s | Twice | Yes |
| `log src/runtime` | 3.1 to 3.8 s | 2.1 to 2.5 s | Twice | Yes |
| `sync` back by 1,000 commits, or forward | 1.8 to 2.2 s | 0.7 to 0.8 s | Twice | No |
| `cat --at DATE` | 0.22 to 0.38 s | | 0.3 s | In 12 runs of 18 |
| `git at` | 0.15 to 0.26 s | | 0.3 s | Yes |
| A clone's bytes, against `--depth=1` | 49 MB | 40 MB | 1.5 times | Yes |

On that machine's disk, a `sync` of 14,000 changed files of 150,000 took 13 and 23 s, and a whole clone 20 and 21. Sending a chain of 256 signed edits from Python took 0.8 to 2 times as long after a rival as with none.

### The mirror

The aim is a mirror under 5 s behind at 10,000 operations a second, for under a tenth more of the nodes' time. The lag is met, and the cost narrowly missed. These are by `benches/git-mirror.py`.

| `peak` at | Lag: median; longest | The nodes' time | Runs |
|---|---|---|---|
| 300 a second, with a commit for each change | 0.4; 0.5 s | 69% more, or half a core | One pair of 5 s, 3,000 files, on a busy machine |
| 10,000 a second | 2.0; 3.0 s | 9.6 and 13% more | Two pairs of 15 s, 100,000 files |

At 10,000 a second, the mirror itself took about 130 µs and 2.5 KB of disk for each operation.
