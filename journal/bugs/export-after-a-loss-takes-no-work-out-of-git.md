# An export after a loss takes no work out of Git

Area: Backups

**Found by** a tester of the fixes for Git exports. After `accept-loss`, an export deletes the lost work from Git's branch if the last exported operation has survived.

**Cause,** as read from the code. An export asks only whether the last exported operation has survived.

**Fix.** None has been tried, and the bug is open.

**Test.** `checks/bugs/tests/backups/export-after-a-loss-takes-no-work-out-of-git.py`.
