# What a process has already

**Problem.** An operation of `peak` cost its client 386 µs, where 255 is required, and nodes sent 19.4 kB for it, where 15 is.

**Result.** In `peak` the client takes up to a tenth less, and is sent about a tenth less. On the hot file it is sent a fifth less. **The time is still far from its target**, and `fleet` gained next to nothing.

**Method.** The `timing` profile, three nodes, round trips of 60, 100 and 150 ms, and four cores of a machine that other work had once or twice over.
A *pair* is two builds at once, each with its own cluster, for 20 or 25 s. Only the ratio within a pair counts, and that varies by about 5%. No answer was wrong.
A run this small has one checkout a second, which is 3 to 10 kB an operation, where the full load has 1.1.

## The ledger

Shares of one profile each, in percent. Each sample counts once, in the first row that its stack fits.

| | `peak` at 1,300, after | `fleet` at 700, before | The hot file alone, before | Could it go? |
|---|---|---|---|---|
| zstd | 4 | 6 | 2 | No: the load checks every text |
| Signatures and hashes | 6 | 6 | 4 | No |
| Sockets and TLS | 14 | 19 | 15 | About a quarter is copies |
| Pictures | 11 | 7 | 15 | A view owns its sources, so each read copies them |
| Encoding calls and decoding answers | 6 | 5 | 5 | |
| Routing, retries and timers | 9 | 9 | 8 | |
| The rest of deciding and watching | 15 | 22 | 32 | It is spread over dozens of rules |
| Planning, sealing and reading back | 20 | 14 | 10 | |
| The generator's own work | 8 | 6 | 4 | Mostly its checks |
| Scheduling and sleeping | 7 | 6 | 6 | |

To reach the target, a third must go. The first three rows are near their floor. In the others no function has over 3% of its own, so there is no stage to remove.

## What each change gained

| Change | By itself |
|---|---|
| Clients of one process find each other's pictures. It was timed together with the next. | `peak`: 19.4 to 17.3 kB, and 450 to 442 µs. The hot file: 53 to 43 kB, and 1,309 to 1,224 µs. |
| Moves and the tally index only texts that can matter, and the search for twins has one table | Not timed alone. The first two were 4% of a profile. The search for twins did not visibly gain. |
| A decision fetches no operation twice, and tells the node which ones its dossier can leave out | Not timed alone. Making a decision again had a fifth of the samples that lay in such calls. |
| Only pictures of 6 kB and more are listed for others | Listing all had cost 2.2%, nearly what it saved. Not timed alone. |

In 0.4% of traces, a file's creator passed for a later writer, and the decision fetched, hashed and indexed the megabyte of its import. That was about 5% of the client, and went with the change that has nodes name those who removed a line.

All of these, with the other changes of that hour, in pairs against `5521866d`:

| | Client's µs, before and after | kB sent, before and after |
|---|---|---|
| `peak` at 800, on 40,000 files | 459, 427; 480, 431; 445, 444 | 20.4, 18.7; 21.0, 18.8; 18.8, 17.4 |
| `peak` at 600, on 8,000 files, with 100 on the hot file | 542, 530; 638, 540, where the earlier build fell behind | 24.7, 22.3; 27.2, 22.9 |
| The hot file at 250 | 1,372, 1,187; 1,296, 1,187 | 55.4, 41.9; 56.3, 45.3 |
| `fleet` at 400 | 961, 951; 879, 869 | 46.0, 40.6; 36.9, 35.9 |

## Sharing pictures

Each client kept its last 16 files. A process with a thousand clients thus had thousands of pictures, and was still sent a popular file whole for each client.

| Option | |
|---|---|
| One cache for the process, with a size | It needs a size that suits one client and ten thousand, and busy neighbours can push a picture out before its read-back. |
| **An index of weak pointers** | It keeps no picture alive, and each client's own stay as they were. |

A read of some lines, or at a past cut, uses only the client's own. To bring the hot file's picture up to date costs more than to decode a window of it.

**This helps only clients that share a process.** Those of `peak` do, and those of `fleet` do not. So `peak`'s bytes no longer stand for agents that each run alone.

## What failed, or was not built

- **We expected the shared pictures to save time, and they save mostly bytes.** The files that are found are the popular ones, with many writers, and copying those from memory that has left the caches costs nearly what unpacking did.
- **The client's code in huge pages,** by a preloaded library: 432 to 421 µs, and 446 to 446. So misses of the table of pages do not explain why cold code is slow.
- **A dossier of only the stretch.** `sides` promises the file's text, and a keep of the held side needs all of it. It would then be read at a past cut, which is a node's dearest read.
- Callgrind would give a ledger without noise, but the binary crashes as it starts under it.

## Refused choices

| Of those that were `not_taken` | `peak`, overloaded: 2,720 decisions | The hot file at 400: 2,515 |
|---|---|---|
| A keep of the held side would double a line | 25 | 69 |
| It would lose one | 6 | 6 |
| The tree's side had changed since it was shown | 64 | 10 |

## Single calls

Medians in ms, of the release build of `5521866d` on the same busy cores, with a Python package that was less optimised. The file has 30,000 lines. **None of these was made faster.**

| | Python | MCP | HTTP | Command line |
|---|---|---|---|---|
| Land | 6 to 10 | 25 to 30 | 16 to 19 | 92 to 104 |
| Show a conflict | 4 to 7 | 3 to 4 | 12 to 13 | 41 to 50 |
| Decide it | 10 to 13 | 7 to 9 | 24 to 25 | 57 to 60 |

- A command takes 6 ms of processor time to start, 13 to print a file and 30 to land. Half of a short one is page faults. The rest of its time there was waiting for a core.
- An edit through MCP that gives no `version` is compared with each earlier version that its author may hold, by a diff of the whole file. That is two thirds of it, and grows with the edits made: 57 ms over 24 of them.
  A cheaper test would accept some edits that are now refused.

## A long sync

A made-up history changes 3,273 of 12,000 files in 1,000 commits. A sync made 402,000 system calls, most of them to walk each path from the root again and again. With one `openat2` for a directory it makes 269,000.
**Its time did not fall by more than the noise:** 1.9 to 2.7 s in a less optimised build, against 2.1 to 2.6 before, and Git's 0.6 to 1.2. The aim was 1.5 times Git.

Git takes 0.9 s of processor time. Before this change a sync took 2.5 s and its node 0.6. Of the 2.5, making and writing the staged files was 30%, flushing 8% and keeping bases 10%. Git neither stages nor flushes, and has its objects on the disk.
All staged files are made in one directory, whose lock they take in turn. Making them with `O_TMPFILE` might let more cores help, which four busy ones could not show.
