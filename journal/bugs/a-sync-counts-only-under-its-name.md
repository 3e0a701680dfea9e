# A node acknowledged writes to files that had no name

Area: Backups

**Found by** a tester of storage. A node whose data directory was removed stayed `ready`, and its votes counted.

**Cause.** An open file takes writes and syncs after it has been removed, renamed, replaced or mounted over.

**Fix.** After each sync, a log's path must lead to the same device and inode. Before the write, the file must be no shorter than it was, since a write at its old end would hide that.
The logs that are not being written are checked every 2 s. A failure is a failed sync like any other. Layouts and ballots are replaced by path, and count only while `owner.toml` is the same file.

| Option | Why not |
|---|---|
| Look at the link count | It misses a rename and a mount. |
| End the process | The open files may be the only copy, and a backup can still read them. A restart would also write to whatever the path now leads to. |
| Check the views' files too | They promise nothing, and the node removes them itself. |

**A wrong guess.** We expected reads to go on by themselves. A young view's first sync also syncs its directories, which failed and closed the view.

**Test.** `checks/bugs/tests/backups/node-whose-logs-are-displaced-acknowledges-nothing.py` and `node-whose-data-is-removed-counts-as-no-copy.py`.

**Cost.** One `fstat` and one `stat` for each sync. Not measured.

**What is left.** Bytes that are overwritten in place are damage, which only the scrub finds.
