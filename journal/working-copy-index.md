# The working copy's index

## The problem

`status` and a one-line land must match a tuned Git in 150,000 files, and a sync must lose nothing when it is killed.

## What we chose

**One LMDB record for each directory.** A scan decodes records in place on several threads, and stats each file relative to its
directory's handle. A record also has the directory's own times and its untracked names, so an unchanged directory is not listed.
Ignore rules are applied to those names on every scan, so a changed `.gitignore` invalidates nothing. A land rewrites one record.
We also weighed a single file with an overlay of changes, and did not build it: LMDB already commits records and state together.

**`status` asks a server by default,** since held work would otherwise go unseen. `--offline` leaves that out. Its gain was not measured by itself.

**No file-system monitor.** One `stat` a file is the floor without one. In a profile of `status`, decoding and checksums were about
3% and nearly all the rest was the kernel. So we match Git's CPU time and cannot halve it. Naming the file in a land skips the scan.

**A sync stages, records its steps, and then renames.** Whether a staged file is still there says whether its step was taken, so
the next command can finish the job with no log of progress. Staged files are flushed together: one by one, a sync of 15,000 files took
5.3 to 6.4 s, and now 2.9 to 3.7 s, on different days.

## What the measurements changed

I expected the scan to be the cost. On 100 files, every command took 35 ms of CPU or more, against Git's 3 to 8.

| Cause | How we knew | Fix |
|---|---|---|
| A runtime thread for each of 32 cores | `ogv --version` took 19 ms of CPU, and 5 ms with two threads | One to four threads for brief commands, and a scan pool sized by the index |
| The allocator's huge pages | Clearing pages was 44% of a profile of `cat` | Huge pages only for long commands |

`cat` went from 38 ms of CPU to 9, and `status` in 100 files from 67 to 13. We also grow the table of open files before any thread
starts; that was not measured apart. The lock on that table was 24% of a profile of `status` on an overloaded machine, and remains.

## Found by trying a disk that folds case

On exFAT every file looks executable, so the first land there would have changed every file's mode. We saw that from `ls`, before
running the product on it. A probe of `.ogv/lock` now tells, and the mode on record stands. Spellings are checked against directory
listings, as `stat` finds a file under any case.

## Flushing a checkout

The index was durable and the files were not. After a loss of power an empty file would differ from its record, and the next land would take it
for an edit. Git runs the same risk, but has `add` in between. So a clone, a sync and a move flush first. On a busy machine, three clones of
150,000 small files took 2.1 to 2.3 s, against 0.8 to 1.3 s without; 100 files took about the same either way.

Now a thread flushes while the clone writes, and the index is built during the last flush: 1.5 to 1.6 s, as Git takes with no flush. That is about
what this disk needs for the 776 MB. We weighed ending the clone at once, with the index marked as good for this boot only, and did not build it. The
first land would wait instead, and after a restart nothing could tell a torn file from an edit. Tests check the order of the system calls; none cuts
the power to a working copy.

## A save just before the rename

A sync checked the old file and then renamed over it, so a save in between was lost. Now it exchanges the two, hashes what came out, and exchanges them
back if that has changed. A killed sync may leave either file under the staged name, so each step records the hash of what it staged. We did not use the
inode for that, as it changes when a working copy is copied.

## Leaving LMDB

Three faults had one cause. A cut index gave SIGBUS, since LMDB maps its file. One flipped bit in a page pointer hid a directory's record, so 60 untouched
files looked new and a land opened 60 conflicts: our checksums covered records, and nothing covered the way to them. And LMDB does not support NFS.

| Option | Why not |
|---|---|
| Keep LMDB, check the file's length, and require a record for each listed directory | A pointer can still lead to an old version of a page, or outside the map. NFS stays. Not built. |
| redb | It maps nothing, but checks its checksums only in a repair. Not built. |
| **Our own file, in which each pointer holds the checksum of its record** | Chosen. It is 170 lines, since the tree of directories is the only structure that we need. |

Records are appended, and a header of one sector is rewritten last. We did not put the root at the file's end, as a log would, because a file that was cut short would then pass for an
older index, and landed files would look new. A unit test cuts and flips every byte. In 60,000 files `status` took 27.5 ms before and after.

Format 1 is read by 60 lines that trust no pointer, and not by LMDB, or the migration would have kept the first two faults.

## Whole or absent

A clone wrote each file at its real path, so Ctrl-C left a shortened one. For 60,000 files of 5 KB, in a small C program:

| Way | CPU |
|---|---|
| At the real path | 1.9 s |
| `O_TMPFILE`, then `linkat` | 2.5 s |
| A temporary name, then a rename | 2.6 s |
| **The whole tree in `.ogv/incoming`, then one rename for each name at the top** | As the first |

The last also made resuming simpler: nothing in there can be the user's, so we no longer ask whether a file is the start of its content.

## Flushing only what is ours

`syncfs` waits for everything that other programs have written, which on a machine full of building agents is gigabytes. I first replaced it by a flush of each file, on 64 threads, having
started each file's write-out early. The C program promised equal wall time. In the product, a clone of 60,000 files went from 1.0 s to 1.8 s, and its system time from 2.4 s to 6.6 s.
So both ways are kept. If under 32 MiB is waiting to be written when a command begins, flushing the disk harms nobody, and we do that. Otherwise we flush file by file.

## A copy of each file

`diff`, `sync --discard` and finding a moved file all fetched the old version. To work offline they need it here, and it must be kept at the clone, since the user may go offline before editing.
It is one file of LZ4 blocks, which is never flushed and is checked as it is read. It takes 37% of the tree's size for the benchmark's random text. It costs a clone of 60,000 files 0.7 s of
CPU and about a tenth of its wall time, on eight cores of a shared machine. Zstandard's fast levels were no quicker on that text, at 230 to 280 MB/s.

## Programs that keep a file open

Linux grants a lease for reading only if nobody has the file open for writing, so one `fcntl` tells. We ask before a sync plans its steps, and again once the old file is out of the tree, when
nobody can open it any more. On a disk with no exchange, the old file is moved aside and checked, and the new one is then linked in, which fails if the user has saved meanwhile.
