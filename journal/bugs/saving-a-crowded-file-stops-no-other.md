# Saving a crowded file stops no other

Area: Crashes and limits

**Found by** a developer, by reading what the checkpoint of a file with 60,000 open conflicts does under which lock.

**Cause.** Such a checkpoint is large, so it comes seldom and puts minutes of edits out of memory. Their rows, two for each, were added one by one under the lock of the table of files, which all reads and all applying need. The next look-up sorted them under the file's lock, and the saved track caught up under it too. The task that makes every file's notices waited for all of it.

**Fix.** The rows are sorted beforehand, and added as one layer. The saved track catches up with no lock, while readers have the old one. A file with 256 conflicts or more is saved by another task.

**Test.** `view/tests/view/crowded.rs` and `view/src/storage/table/tests.rs`.

**Cost.** Readers of the table have one more layer to look at until the next commit.
