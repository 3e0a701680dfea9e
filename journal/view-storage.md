# Where a view keeps its files

## The problem

Each region applies all 42,000 edits a second, serves whole-file reads of about 9 KB three times as often, reads at
cuts five minutes old, and may keep nothing in memory that grows with history. The disk budget for stores and views
together is 2 KB an operation.

## Options

The first three were only estimated, from the libraries' published costs.

| Option | Estimate | Why not |
|---|---|---|
| Each file's state in an LSM tree, rewritten at each edit | 4 KB × 42,000 = 170 MB/s a region, before compaction | Ten times the bytes of the edits, and no past states |
| Patches in an LSM tree by (file, number), with checkpoints | About 40 MB/s of compaction a node; a range scan over every level for each cold file | Compaction moves data that never changes |
| A B-tree | A 4 KB page written for each random insert: 120 MB/s for the index alone | The same |
| **A log with a backward chain for each track, a small table, and a cache** | One append an edit, and no compaction of text | Chosen |

With chains, applying a pack reduces nothing. That was meant to save work, and it mostly bought isolation: a 60,000-file
change or a hot file cannot hold up the cut, because reduction happens under each file's own lock. Old checkpoints, which
would be garbage in any other design, are what makes a read at an old cut cheap.

We meant to reduce a file only when somebody reads it, which spares two regions in three. Listing conflicts needs every
changed file reduced, though, so a background task settles them within about 100 ms.

## The table on a B-tree

`bb83960` puts the table on redb with the same cache, and `cff0308` reverts it. Three local nodes of four threads took 5,000 operations a second for 12 s, in turns,
on a busy machine (load 46 to 74).

| | Server CPU an operation, µs | p99, ms | Disk an operation, bytes |
|---|---|---|---|
| fjall | 826; 1,037; 1,063 | 97; 26; 20 | 1,804; 1,874; 1,875 |
| redb | 1,019; 1,074; 1,164 | 45; 22; 22 | 1,850; 1,892; 1,877 |

redb took more CPU in each pair, and the p99 follows the machine's load. A table this small does not test the estimate of a page written for each insert. Three runs
towards 900,000 operations on idle cores were meant to. fjall finished each; redb was still in a restart at the 110 s limit each time, and its figures were lost.
We do not know why, and a restart of redb at 8,500 operations worked. fjall stays, on this thin evidence.

## What failed

- **Spilled records as rows.** Each old edit that a track puts out of memory took two rows of 46-byte keys, about 330 bytes
  an edit before compaction. They are now compressed pages in the log, with a 20-byte key for each.
- **Sweeping the table of files.** A list of conflicts read 1.5 million entries of 200 bytes. It now reads one 8-byte word a
  file, which says since when the file is known to be calm, and a poll reads one bit.
- **Collecting a commit under the lock.** Copying the 60,000 entries that had changed held every reader for over 100 ms, on all nodes at once, as they had started
  together. The p99 of each 5 s went from 200 ms to 390 and back every 20 s, which is how we knew. A commit now collects 256 at a time, and a file that changes
  meanwhile first saves its old row.
- **A cache that prefers what is used twice,** for name tracks. A track that had been made ready outside the lock could be gone again under it, and was then read
  from the disk with every reader waiting. That cache is now strictly by age.
- **History in order of arrival.** A file's log was the chain read backwards, so two nodes gave two orders for one cut, and
  paging across nodes could skip an operation. The history check found it in its first minute. Links now carry the size of their
  pack's closure, which every node agrees on.

## Getting under 2 KB

The first design took 2,330 to 2,500 bytes an operation in one region. We had blamed the text, which is on disk twice and compresses badly
one patch at a time, and meant to drop it from the view and fetch it from the stores. Counting the bytes showed that text was under a third
of the excess. The estimates below are from the formats, and the totals were measured.

| What | Estimate, bytes an operation | Change |
|---|---|---|
| A row for each pack, with the 24 streams that it rests on, on every node | 200 to 450 | Pages of 128 packs, as differences |
| Each patch of an operation on six files listed all 25 of its parents | 400 | A patch keeps only those that its edits name, and the deepest |
| The same for renames and deletes, on every node | 270 | The same |
| Patches of 600 bytes compressed alone | 180 | A zstd dictionary that the view learns from its own patches |

With all four it was 1,630 bytes at 32 million operations.

Shedding parents is safe only if the patch names the track's deepest edit, for then no other parent can be deeper. We first wanted to keep
that edit's id beside each chain. Two concurrent edits lose it, and a background task that put it back could race with the next patch and give a
wrong depth. So the view asks the cached track, and sheds nothing if that is absent or behind. A view that is being rebuilt therefore sheds less.

Two options were weighed and not built:

- **Compressing the log in blocks of 16 KB** has the best ratio and costs least to write. But a read at a past cut visits some 40 scattered patches,
  and would decompress a block for each.
- **Fetching old text from the stores** is what the goal of 1 KB needs, as a store alone takes 585 bytes. Reduction is synchronous, and would have
  to stop, fetch and start again, once for each patch of a chain. Checkouts at past cuts would then read 40 packs a file on other machines.

## Holding the whole tree in memory

With a tenth of the tree and of the cache, a node of the busiest region spent 3% of its time on cache misses after 40 s and 9% after 90 s, and the cluster
fell behind. A cached file weighed 28 to 37 KB for 7 KB of text: every edit since its checkpoint was a decoded record of about six allocations,
and the text that those edits had replaced was still there.

We had planned to make a miss cheap. It was simpler to have none. After each change a file now **rests**: its records are encoded behind the others in
one buffer, and dead text is dropped once it is a quarter of the whole. That is separate from a checkpoint, and writes nothing. A file then weighs
12 KB at first and 16 KB at 48 million operations, so a region's 32 cores hold all 1.5 million. Contested files stay decoded, as their records are read
over and over.

A miss is still a chain of up to a hundred reads. That is what a restarted node pays for each file, so it loads eight at a time and passes the other reads
to another region.

## Checked against Fjall's source (3.1.13)

A commit is an ingestion. It syncs each table file and their directory, writes and syncs a new version file, and then renames `current`
and syncs that directory. So it is durable on return, and all or nothing, as we had assumed. Two things we had not:

- Sequence numbers are recovered only if the journal file exists, though we never write to it. With that file deleted, a scan gave
  an old row after a newer commit. Such a table is now refused, and the view is rebuilt.
- A version file counts a level's runs in one byte, and ingestion never waits for compaction. Overflowing it would take 256 commits with no
  compaction, over 80 minutes at our pace. That is not guarded.
