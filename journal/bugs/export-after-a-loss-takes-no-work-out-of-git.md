# An export after a loss takes no work out of Git

Area: Backups

**Found by** a tester of the fixes for Git exports. After `accept-loss`, an export deletes the lost work from Git's branch if the last exported operation has survived.

**Cause.** An export asked only whether the operations that the branch's last commit names had survived. An import asked the same of each export, so it would have passed over the lost work too.

**Fix.** Each commit whose cut the cluster lacks is asked about, back to the last import. The export of a whole cut names just one operation, so each of its changes must also show in the tree, at that operation or now.
If not, the export is refused, and an import takes that commit as Git's own.

**What was weighed.** A trailer for each stream's last operation would do after a restore, but a loss leaves holes anywhere. Refusing after every loss would also refuse once a backup has brought the work back.

**Test.** `checks/bugs/tests/backups/export-after-a-loss-takes-no-work-out-of-git.py`, and `mirror-after-a-loss-takes-no-work-out-of-git.py` beside it.

**Cost.** The first export or import after a loss or a bundle reads the files of those commits. Exports that an import had passed over before the loss have [a check of their own](export-after-a-loss-keeps-work-that-git-has-merged.md).
