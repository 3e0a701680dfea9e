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
  file, which says since when the file is known to be calm.
- **History in order of arrival.** A file's log was the chain read backwards, so two nodes gave two orders for one cut, and
  paging across nodes could skip an operation. The history check found it in its first minute. Links now carry the size of their
  pack's closure, which every node agrees on.

## What it costs

Text is on disk twice, in the store and in the view, and the view's copy compresses badly because each patch is compressed
alone: about 1,100 bytes an operation, against 570 in the store. That is why the disk target is missed. The way to close it is
to drop patches that lie under a checkpoint and fetch them from the stores when an old cut or a late edit needs them. It is not
built: reduction is synchronous, and would have to stop, fetch and start again.

## Checked against Fjall's source (3.1.13)

A commit is an ingestion. It syncs each table file and their directory, writes and syncs a new version file, and then renames `current`
and syncs that directory. So it is durable on return, and all or nothing, as we had assumed. Two things we had not:

- Sequence numbers are recovered only if the journal file exists, though we never write to it. With that file deleted, a scan gave
  an old row after a newer commit. Such a table is now refused, and the view is rebuilt.
- A version file counts a level's runs in one byte, and ingestion never waits for compaction. Overflowing it would take 256 commits with no
  compaction, over 40 minutes at our pace. That is not guarded.
