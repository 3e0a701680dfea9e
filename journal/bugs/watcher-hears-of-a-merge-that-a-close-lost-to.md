# A watcher hears of a merge that a close lost to

Area: Watches and history

Found by a tester. A close raced a merge and lost, and the last word of `watch --branches` was `closed`.

**Cause.** At a cut that has the close and only a pending merge, the branch looks closed. No later look names it again.

**Fix.** A look that would tell `closed` while a merge is pending is made again, as `ogv branch` does. A look at an exact cut cannot wait.

**Test.** `checks/bugs/tests/watches/watcher-hears-of-a-merge-that-a-close-lost-to.py`.

**Cost.** One more call for each close, and such an update waits for the merge to end.
