# A watcher hears an approval once

Area: Watches and history

Found by a tester. Work raced a merge and kept the branch open, and its watcher heard the old approval again, as if of the new work.

**Cause.** What had been told was taken from the earlier reading only if the two shared some work.

**Fix.** Otherwise a review or a test is left out if the watcher's token has it.

**Test.** `checks/bugs/tests/watches/watcher-hears-an-approval-once.py`.

**Cost.** One more call when a branch opens with reviews.
