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

The table was also built [on a B-tree and in memory](the-views-table.md), and the log [without its text](old-text.md).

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

Compressing the log in blocks of 16 KB was weighed and not built. It has the best ratio and costs least to write. But a read at a past cut visits some
40 scattered patches, and would decompress a block for each.

## Trimming further

`crates/view/examples/from_bundle.rs` feeds one view from a bundle, so its log has the same bytes in every run. The bundle had 396,000 operations of
`ogv bench --files 10000 --rate 3000 --seconds 130 --seed 5`. The log took 1,054 bytes an operation:

| Ids in patches | Text and edits | Links | Checkpoints | Records out of memory | Tallies for the frontier |
|---|---|---|---|---|---|
| 305 | 380 | 45 | 158 | 117 | 48 |

| Change | Log, bytes an operation | Verdict |
|---|---|---|
| Ids stay out of the compressor, and the author is a number | 986 | **Kept.** Applying and settling took 32 to 33 µs, against 30 to 35. |
| And level 3 | 974 | About a tenth more time |
| And a dictionary of 48 KiB | 990 | No gain |
| And parents shed from every patch, not only from those of several files | 956 | Another decoding and encoding of each patch in each region, for 2% of the disk |
| And records keyed by number, not by hash | 978 | A parent could then spell a record's key, and only admission would stand in the way |
| And that, with less dead text in checkpoints | 967 | 1%, for more reads in a rewind |
| And that, with 32 or 48 patches at least between checkpoints, not 24 | 934; 892 | A cold file takes 130 or 150 µs, against 110. That is what a restart pays. |

Three local nodes went from 1,685 and 1,651 bytes an operation to 1,619 and 1,590, on seeds 5 and 6, at 3,000 a second for 60 s. Other such runs gave up to 1,900 either way:
a node's size on disk may be a second old, so `ogv bench` can count a quick import as growth.

What is left is mostly hashes and text that do not compress. By the formats, a stored operation has about 300 bytes of ids and signature and 260 of text, of its 585, so the pack logs were left alone.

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

## Checked against Fjall's source (3.1.13), which [has since been replaced](the-views-table.md#later-our-own-tree)

A commit is an ingestion. It syncs each table file and their directory, writes and syncs a new version file, and then renames `current`
and syncs that directory. So it is durable on return, and all or nothing, as we had assumed. Two things we had not:

- Sequence numbers are recovered only if the journal file exists, though we never write to it. With that file deleted, a scan gave
  an old row after a newer commit. Such a table is now refused, and the view is rebuilt.
- A version file counts a level's runs in one byte, and ingestion never waits for compaction. Overflowing it would take 256 commits with no
  compaction, over 80 minutes at our pace. That is not guarded.
