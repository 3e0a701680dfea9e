# The view's table: an LSM tree, a B-tree or memory

## The problem

The table has the index of operations, the ends of each file's chains, and a row for each record that is out of memory. One of a region's eight nodes
commits about 280,000 rows every 20 s at the peak, and has 10 million operations at the end. Each new operation is looked up before its pack is applied,
so a slow look-up holds up the whole view.

## The options

`crates/disk/examples/table.rs` (since removed) gave a table such rows, with look-ups beside each commit. It grew to 9 million operations in large commits, and then
13 of the real size were measured. Both trees had a cache of 256 MiB. Each ran twice, on a busy machine (load 16 to 40), so the slowest look-ups include waits for a core.

| | LSM tree (fjall) | B-tree (redb) | Memory, with checkpoints |
|---|---|---|---|
| Commit, and its revert | Kept | `9acfecb`, `adcb250` | `41680c5`, `ed59a4e` |
| CPU an operation, µs | 33; 25 | 39; 34 | 12; 13 |
| Bytes written an operation | 1,857; 1,518 | 5,322; 5,326 | 214; 214 |
| On disk, MiB | 864; 885 | 2,398; 2,400 | 1,275; 1,198 |
| Peak memory of the process, MiB | 435; 417 | 846; 838 | 4,676; 4,583 |
| A commit, median, ms | 176; 118 | 2,600; 2,300 | 311; 362 |
| Look-up of a new operation: median, µs | 2.3; 1.6 | 7.1; 6.0 | 3.2; 3.5 |
| p99, µs | 19; 13 | 64; 58 | 22; 194 |
| p99.9, µs | 61; 37 | 361; 222 | 458; 472 |
| Slowest, ms | 15; 1.6 | 38; 6.8 | 22; 4.1 |
| The same after dropping the page cache: median, µs | 2.0; 1.5 | 82; 84 | 3.5; 3.3 |
| Look-up of a record: median, µs | 58; 36 | 12; 10 | 5.7; 6.3 |
| Opening, after a clean stop | 7 ms; 7 ms | 5 ms; 3 ms | 6.6 s; 6.2 s |

The quick growth leaves the LSM tree compaction to do. Over all 133 commits at the real size it took 16 µs and wrote 1,017 bytes an operation.
The 13 commits are kind to memory, as no checkpoint fell in them.

## The choice

The LSM tree stays. Nearly every look-up is for a key that is absent, and its filters answer that from memory. The B-tree reads a leaf, which is a read of
the disk for each operation once the view's log has pushed the table out of the page cache. It also writes three to five times as much, and takes 160 bytes more
of the 2 KB. It is better only at finding a record, which is a range and so has no filter.

Memory is the cheapest in CPU, by 4 to 20 µs. But it grows with history, by about 470 bytes an operation at its peak, and so does a restart. A tighter layout than this trial's would still hold 900 MiB of rows.

## What failed

- **The first trial** (`bb83960`, reverted by `cff0308`) ran whole clusters, whose tables fitted the cache. redb took 1,019 to 1,164 µs an operation against 826 to 1,063, and at 900,000
  operations never finished a restart. That was our fault: a check meant for fjall listed redb's file as a directory, so no table could be reopened, and a view that cannot be opened is rebuilt.
- **Look-ups waited for the disk's syncs.** Fjall syncs and deletes files under the lock on its list of files, which each look-up takes. The slowest took 128 to 150 ms in three long runs.
  Look-ups now use the list as of the last commit. With 50 ms added to each sync, the slowest went from 402 ms to 7.5. This uses parts of Fjall that it does not document, so its version is exact.
- **Replaced files stayed on disk** until the next compaction ended: 26 MB of a table of 66. They now go at the next commit. The peak, during a compaction, is the same.
- **Two false readings.** A stall of 360 ms was always the first look-up after the growth, and went with a warm-up. And look-ups with no pauses ended before the commit
  reached its lock, so a slow sync seemed to cost nothing.

## Later: our own tree

Fjall was replaced by about 700 lines in `view/src/storage/table`. The view never wrote to Fjall's journal or memtable, and to keep look-ups from
waiting for syncs it used calls that Fjall does not document. And a full disk threw a sound view away.

The view needs little: sorted runs, one filter for each, and a list of runs that is replaced atomically. It has no journal, since it pulls again what it had
not committed. A commit or a compaction that fails changes nothing and is tried again. The tree runs on the `Disk` trait, so the simulator's power losses and
full disks now reach it. Before, the simulator had a table in memory.
