# An export after a restore takes no work out of Git

Area: Git

**Found by** following a tester's lead. After a restore from an older backup, the next export deleted the newer work from Git's branch, and exited with 0.

**Cause.** An export whose cut the cluster lacks was treated like one that is merely newer than `--at`: the whole tree was written over it.

**Fix.** If the cluster has neither that cut nor its operations, and has not imported the commit, an export or a mirror is refused. `git import` of the branch brings the work back.

**Test.** `checks/bugs/tests/backups/export-after-a-restore-takes-no-work-out-of-git.py`.

**Cost.** A mirror needs that import after such a restore.
