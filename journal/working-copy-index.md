# The working copy's index

## The problem

`status` and a one-line land must match a tuned Git in 150,000 files, and a sync must lose nothing when it is killed.

## What we chose

**One LMDB record for each directory.** A scan decodes records in place on several threads, and stats each file relative to its
directory's handle. A record also has the directory's own times and its untracked names, so an unchanged directory is not listed.
Ignore rules are applied to those names on every scan, so a changed `.gitignore` invalidates nothing. A land rewrites one record.
We also weighed a single file with an overlay of changes, and did not build it: LMDB already commits records and state together.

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
