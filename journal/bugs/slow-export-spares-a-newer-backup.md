# A slow export spares a newer backup

Area: Backups

**Found by** a tester of the operator's tools. Of two overlapping exports to one name, the slower replaced the newer backup.

**Cause.** It compared itself with the old file only at its start.

**Fix.** It looks again before the rename if the file has changed, under a lock on the directory.

**Test.** `backups/slow-export-spares-a-newer-backup.py`.

**Cost.** An export waits while another in that directory syncs its file.
