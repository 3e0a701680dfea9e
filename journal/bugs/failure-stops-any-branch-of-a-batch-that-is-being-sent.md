# A failure stops any branch of a batch that is being sent

Area: Branches and review

**Found by** a tester of the fixes for the queue. A failure that is recorded just after the queue's test, while it sends its merge, stops a branch only if that is the last of its batch.

**Cause.** The queue looks for failures before it sends a merge. After that, the gate sees only those of the last branch.

**Fix.** The gate counts no pass whose cut lacks a failure of one of the earlier branches. Numbers cannot order those, as each branch has its own.

**Test.** `checks/bugs/tests/branches/failure-stops-any-branch-of-a-batch-that-is-being-sent.py`.

**Cost.** One more query for a batch in which a branch has ever failed in its present state.
