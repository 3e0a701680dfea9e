# Reading a long history

On `golang/go`, `git at` took 14 s, and `log --grep` nine times as long as Git's. [Performance](figures-of-0.4.md#a-long-history) has the figures against the targets.
All of these are from a machine with three or four times more work than cores.

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| `git at` | It scanned every operation for the start of an id | The index has `git.commit` by its first four digits | 13.5 to 14.1 s | 0.15 to 0.26 |
| `log --grep`, a rare phrase | One thread unpacked and decoded everything | It decodes only up to the message, in eight slices at once, and reads no run of packs twice | 6.1 to 8.0 s, and 6.3 of processor | 1.3 to 1.7, and 2.0 |
| `log src/runtime` | The same, and a call for each entry to ask if it was withdrawn | Only claims are asked about | 5.1 to 5.6 s | 3.1 to 3.8 |
| A clone's bytes | Nothing was compressed | Zstandard's level 1, over 192 files | 162 MB of files | 49 |
| A wide `sync` | Half of it was removing the old files, each of which waited for the disk to discard its blocks | 64 at once | 18 and 32 s | 13 and 23 |

The disk was too busy to time that sync well. By itself, removing 3,000 files took 2.5 and 4.7 s in turn, and 0.6 s with 64 threads. We had expected the time to be in reading or flushing.
Only working copies ask for compression, since it costs the nodes time. That cost was not timed.

## What is missed

- **`log --grep`.** Unpacking every pack takes 1.2 s of processor, which is more than Git's whole search. A match, or any operation if the pattern has no fixed start, also has each line hashed to learn its id.
  That is 40% of such a search. Messages and ids would have to be stored apart.
- **`sync` back.** Smaller batches gained nothing that showed. Of 2.3 s, listing the changes took 0.35, fetching and staging 0.9, and checking and placing the files the rest, which Git does with less care.
- **`cat --at DATE`** is at its limit. It summarises several hundred operations, and over a third of its time is decoding those and hashing them for ids that it does not need.
