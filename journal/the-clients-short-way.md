# The client's short way

The load generator runs beside the nodes. It took about 640 µs an operation, which at 20,000 a second is 13 cores. The aim was 0.45 of that, and the floor is about 120 µs.
**The short way gains only 7 to 11%.** The large gain was elsewhere: a decision no longer fetches and hashes the import that made its file.

All figures are from three cores of a busy machine, at round trips of 60, 100 and 150 ms. The same build took from 345 to 414 µs in three runs there.
So a *pair* is two builds at once, each with its own cluster, and only the ratio within a pair counts.

## Where the time goes

Shares of one profile each. `peak` ran at 1,000 a second, and `fleet` at 500.

| | `peak`, 0.5 | `peak`, now | `fleet`, now |
|---|---|---|---|
| Fetching operations, and salted hashes | 28.5 | 4.0 | 3.6 |
| Deciding, and hearing of conflicts | 7.8 | 12.5 | 18.2 |
| The signature | 4.3 | 3.4 | 1.9 |
| Planning, sealing, reading back, and the rest of `repo` | 14.9 | 17.9 | 15.0 |
| zstd; pictures; decoding answers | 4.6; 5.8; 2.6 | 7.0; 8.5; 4.3 | 4.8; 5.1; 3.5 |
| Routing, retries and reads | 10.8 | 14.5 | 11.9 |
| TLS, sockets and the scheduler | 14.8 | 18.2 | 28.5 |
| The generator's own work | 5.9 | 9.6 | 7.5 |

Signing, hashing, zstd and sockets are a quarter of `peak`, so the client is at about four times its floor.

## What each change gained

The first three were built together, and gave these pairs: `peak` 553 to 507, 519 to 482 and 629 to 560 µs, and `fleet` 1,021 to 961 and 878 to 805. Those builds also had the fourth.
None was timed alone in the load, as each is near the noise of a pair.

| Change | In | By itself |
|---|---|---|
| Graviola signs, where the processor can run it | The product | 14 to 6 µs in a loop. The bytes are the same, so other processors keep `ed25519-zebra`. |
| No clone of the plan for a try, and a plain draft is signed as it stands | The product | Cloning and sealing were 3.1% beside the signing. A test holds the bytes equal to the general way's. |
| The first attempt runs in place, and a hedge is set up only once it is late. A save that is acknowledged copies no call. | The product | About a tenth of the transport's share, measured against zstd's |
| Each thread has its own records | The generator | Nothing on one thread. It removes a lock that all threads took ten times an operation, and was not timed on many. |
| `Draft` and `Plan` keep what only undos, decisions and branches need in parts that are absent until written | The product | 560 to 556, which is noise |

## What failed

- **We took allocations and copies for the cost.** Most of the bytes copied were the fetched imports. The futures that are moved are hot in the cache, and the allocator is about 3%.
  The samples lie on the first touch of a future or of a function after its wait. That suggests cache misses, which this machine cannot count. A shorter way touches only a little less.
- **Rounds in the generator,** at 1,300 a second, three runs each: 345 to 414 µs without, 361 to 397 with rounds of 1.5 ms, and 358 to 395 with 3 ms. At 3 ms the median rose from 126 to 152 ms to 168 to 209. They were left out.
  A crowd's calls already wait up to 3 ms to share a packet.
- A call still sets one timer. Without it, some other task would have to notice that the call is late.

## Single calls

`benches/interfaces.py` edits a file of 30,000 lines. MCP's land was the worst gap: 33 to 57 ms, against Python's 7 to 11. It made several diffs of the whole file, and a table of all its gaps.

To cut off the common ends would change some diffs, since Git's rule counts how often a line is in the whole file, and a hunk can slide far. Now only the lines between those ends go in a table, and the others are looked up in it.
The diff is the same, which a random test holds. Gaps are carried by runs. MCP's land takes 19 to 23 ms, and its samples in a profile fell from about 1,000 to 190.
Python, HTTP and the command line did not change beyond the noise. The command line's time is mostly starting, connecting and syncing files.

| On a made-up history of 8,000 commits | Before | After | Git |
|---|---|---|---|
| `log --grep '\w+_handler'` | 552 to 646 ms | 68 to 85 | 57 to 103 |
| `log --grep x_handler` | 117 to 132 | 56 to 91, with no change of ours | 62 to 84 |
| `sync` across 1,000 commits | 565 to 715 | 563 to 623, likewise | 215 to 359 |

The client now sends the nodes the longest text that every match needs, wherever it stands in the pattern. A pattern with no such text is as slow as it was.
`sync` was not changed: most of its time is the file system's, in staging each file, keeping its base and flushing.

## What is left

Reading is a third of `peak`: four files an operation, each unpacked and given a picture, though half are never edited. A picture that is unpacked only when its lines are used would help real agents little, as they read to see the text.
A change to several files still clones its draft once and takes the general way. A decision in a long file looks at all its lines.
