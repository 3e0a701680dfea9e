# A failure stops any branch of a batch that is being sent

Area: Branches and review

**Found by** a tester of the fixes for the queue. A failure that is recorded just after the queue's test, while it sends its merge, stops a branch only if that is the last of its batch.

**Cause,** as read from the code. The queue looks for failures before it sends a merge. After that, the gate sees only those of the last branch.

**Fix.** None has been tried, and the bug is open.

**Test.** `checks/bugs/tests/branches/failure-stops-any-branch-of-a-batch-that-is-being-sent.py`.
