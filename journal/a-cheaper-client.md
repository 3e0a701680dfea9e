# A cheaper client

Every interface pays for the Rust client, and the benchmark runs it on the same cores as the nodes. It took 540 µs for an operation of `peak` at 2,500 a second.
The aim was 200. It now takes 398 to 417, so **the aim is missed**, and most of the gain is the generator's and not the product's.

A *pair* is two builds at once on the same eight cores, each with its own cluster and seed, for 6 s. The rest of the machine was busy compiling, which made one build take 659 µs in one pair and 811 in another.
Each pair was run once. So a difference of a few percent shows little.

## Where the time went

Decisions took 15 to 24%, though they are a few in a hundred operations. The allocator took 18%, B-trees 12% with their allocations, and copying 6%. No function of ogv took over 5% by itself.

| The floor, as measured in the load | µs an operation |
|---|---|
| Signing | 23 |
| Unpacking the files | 21 |
| Hashing the lines for the id | 10 |
| TLS and sockets | 22 |
| All | 76 |

## What each change gained

| Change | In | Pair, µs an operation |
|---|---|---|
| One thread in place of a pool of eight, as a trial | The generator | `peak` at 1,000: 811 to 571 |
| Each client stays on one thread, with that thread's connections | The generator | `fleet` at 600: 976 to 839. At 800, where both clusters fell behind: 1,063 to 1,087. |
| The changes below, together | The product | `peak` at 1,000: 556 to 533 |
| All of those, with [jemalloc](serving-a-request.md) and that day's changes to the nodes | Both | `peak` at 1,000: 659 to 468 |

Each change to the product is smaller than the noise of a pair. So these are the shares of a profile that each could gain at most.

| Change | Share before |
|---|---|
| A call has one timer in place of three | 1.2%, and some of the runtime's own 1.8% |
| An attempt and the rare calls are boxed, so that the common futures are smaller | 2% |
| No table of paths' shards where each region has one node | 0.5% |
| A draft's files are boxed | 2.6% for all copying and dropping of plans. A copy still takes 1.3%. |
| A decision builds its sets of lines from runs, and sieves texts before it hashes them | 3% |
| Authors are found in one pass | 0.6%. A held edit takes 864 allocations. |

The generator starts a thread for about 1,000 operations a second. With 1,250 each, the threads were 40 to 60% busy, and with 1,350 up to 90% in an overload, which has more decisions.
A thread that is full would pass for a limit of the cluster.

## What failed

- `ring` signs in 28 µs, and `ed25519-zebra` in 22. AWS-LC was not tried, as it is another large C library to build.
- We expected the operation to be encoded and hashed several times over. All of that takes under 5%, and half is the salted hash of each line, which the format fixes.
- A set of lines from runs gains little on the hot file, where most runs have one line.

## What is left

An edit of the hot file costs about 1,700 µs at 600 a second, of which two thirds is deciding. A decision brings the whole file's picture up to date, makes a record for each line,
and looks up every writer. It should work on the conflict's own stretch. But moved lines and twins are sought in the whole file, so that needs the node's help.

The rest is flat, and spread over 260 allocations and some hundred functions for a plain edit. A watch still makes a further call for a held change whose rival is no contender.

## `log --grep`

The client matched messages last. Before that, a node had hashed every line of every operation to learn its id, and the client had made a call for each to ask whether it was withdrawn.
Now the client sends up to 64 texts with one of which every match must start, and the store passes over other operations before it hashes them. No node runs a pattern.

On a made-up history of 20,000 commits, a rare phrase took 2.5 to 2.8 s, and now takes 0.68 to 0.76. Git takes 0.13 to 0.18. A pattern with no such texts gains only the calls.
Each pack is still unpacked whole, so matching Git needs the messages stored apart, which costs disk.

Two other slow cases did not show on that scale. `cat --at DATE` took 0.24 s. A chain of 256 signed edits in one call took 0.10 to 0.18 s after a rival, and 0.10 to 0.11 with none,
on nine nodes with round trips of 60, 100 and 150 ms. Neither was changed.
