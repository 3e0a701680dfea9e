# A mark that the folder could not record founded a group again

Area: Backups

**Found by** a tester of suspected losses. With read-only folders, a mark beneath the mount stayed good beside the volume's. A start before the volumes founded the group again, and an acknowledged file was lost.
And `--new-disk` with no `--data`, as a hint had it, removed the folder's note of the volume.

**Cause.** The failed write of the newest mark was ignored. A folder has one note, which any other directory removed.

**Fix.** The command fails if it cannot record the mark. A directory that began empty lasts only while it has the newest mark, even if it had one at its first start. The note of another directory stays, and the hints give `--data`.

**Test.** In `checks/bugs/tests/backups`: `mark-beneath-a-mount-with-a-read-only-folder-founds-nothing.py`, `start-with-another-data-directory-keeps-the-volumes-note.py` and `seats-in-containers-on-late-volumes-lose-no-write.py`.

**Cost.** The folder must be writable for that one command. A folder that is fresh at each start has no record, so there every mark counts.
