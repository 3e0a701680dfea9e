# A large tree and a long history

## The problem

On 800,000 files for a minute, an operation cost twice what it did on 200,000 for 12 s. It also took 15% more disk than with 0.3.0. Nobody had run this version on a long history.

## What the size costs

Three nodes took `peak` at 2,000 a second on a very busy machine, once for each tree. An operation cost 965 µs on a million files, and 1,270 on 20,000, where more edits collide.
So we put the doubling down to the overload. Of the larger tree's profile, 9% was loading cold files, 7% the kernel's clearing of new memory, and 2% finding paths.

## What the history costs

A full run gives each file about 75 edits. We made a model of its first half: 535,000 operations on 20,000 files, with a cache as large for each file as a node of 8 GiB had.
One view then applied that bundle on one thread, much as `crates/view/examples/from_bundle.rs` does. Its counts are the same in every run, and its times vary by 20%.

| For each operation, before the changes | First third | Second | Last | Last, with no limit on the cache |
|---|---|---|---|---|
| Applying, µs | 36 | 28 | 31 | 32 |
| Reducing, µs | 82 | 91 | 160 | 92 |
| Patches reduced | 3.8 | 5.0 | 8.4 | 3.9 |
| Reads of the log or the table | 1.4 | 2.9 | 6.8 | 1.8 |
| Bytes of links and spilled records | 564 | 608 | 642 | 641 |
| Bytes of saved images; of saved tracks | 130; 124 | 175; 150 | 177; 192 | 177; 187 |
| Bytes by which the stash grew | 4 | 46 | 232 | 0 |

Applying stays level. Reducing does not: a track that has left the cache is replayed from its checkpoint for the next conflict, and that came to 38% of all reducing.
Checkpoints bound such a replay, so we expect the cost to level off. The model is too short to show that.

## What each change gains

| Change | Before | After |
|---|---|---|
| Saved images are compressed, and wait for twice as many patches | 130 to 177 bytes an operation | 29 to 61. A read at a past cut takes 6% more reads of the log, and one after a restart 13%. |
| Rows that are seldom looked up are not hashed, and less is kept of where a change is listed | 27 to 32 µs to apply; 236 to 257 bytes of table | 26 to 27 µs; 226 to 248 bytes |
| The table of recent links grows in 256 parts, and the list of recent operations never moves | The longest batch took 16, 21 and then 37 ms | 4, 3 and 16 ms |
| A node of 8 GiB has 3 GiB of caches, not 2. In the model's second half, on an eighth of the shards: | 0.8 patches reduced, 0.6 reads and 21 bytes of stash | 0.6, 0.4 and 0 |
| A file's id is saved once, and not with each commit that changes the file | 63 bytes a row | About 25 |

With all of them, two runs of 14 s on 30,000 files took 1,326 and 1,316 bytes of disk an operation, against 1,504 and 1,306. Such short runs vary that much.
A node with an eighth of a region takes about 245 bytes, by the model and an eighth of the packs. That is 20 GB for 80 million operations.

These follow from reading, and were not timed:

- With a dozen runs in the table, about one look-up in thirty for a new key passed a filter, and so read the disk while packs waited. Filters now have 20 bits a key, not 14, and pass a tenth as many.
- A merge could take the whole table, and so needed as much free disk. It now takes at most a quarter, or 1 GiB.
- While a commit lasted, nothing wrote the logs out, until the thread that applies packs had to write 16 MiB itself. Another task now does so.
- A digest hashed the files that had changed since its cut in one step, which never rested. It now goes in steps of 64 files. An audit stops hashing ahead once its rounds get no shorter, as under a heavy load.
- After a restart, a thread that serves requests read eight links of each cold file before it gave up. Each such file was then stashed, though the cache was empty. Neither happens now.

## Tried, and left

Bytes are for each operation, on an eighth of the shards.

| Idea | What it did |
|---|---|
| A dictionary of 64 or 110 KiB, not 16; level 3, not 1 | Nothing; 1.5 bytes of 89 |
| Tracks saved after twice their size in patches, not three times | A quarter fewer reads, for 4 bytes more |
| After five times | 4 bytes less, for a quarter more patches reduced |
| Replaying a past cut from its checkpoint sooner, in place of taking patches back | With 270 edits a file: up to 14% fewer reads for a cut 40% back, and up to 8% more for nearer ones |
| Images that wait four or eight times as long | 4 bytes less again, and slower reads of the past |

## Not done

- **A restart is slow to warm.** A cold file of the model takes about 38 reads and 350 µs, since one contested patch makes it replay its track. That is over a minute of a core for an eighth of 1.5 million files.
  A file with 270 edits takes 154 reads and 1.6 ms.
  A stash that is written as files change, and outlives a restart, would make it one read. It would also take 2 GB of each node's disk, and about 12 MB of writes a second beside the syncs of packs.
- **A lost view is still built from all packs.** That took 115 µs an operation: 41% reducing, 24% applying and 21% cutting packs. A view of an eighth of the shards applies an operation in 6 to 8 µs on one thread,
  which alone is 8 to 11 minutes for 80 million. Copying a peer's shards would end that.
- **A checkout of a busy project at an old cut takes up to 1.6 ms a file.** On 1,000 files at 400 operations a second, one checkout a second grew from 12% to 37% of the nodes' time in seven minutes. Nothing else grew by more than 3 points.
- **Every view keeps about 29 bytes of each operation,** for names and the rows of claims. It takes 2 µs for them.
