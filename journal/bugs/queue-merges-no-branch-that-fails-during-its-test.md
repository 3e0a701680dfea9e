# The queue merges a branch that has failed meanwhile

Area: Branches and review

**Found by** a tester of the gate and the queue. A failure that was recorded during the queue's test stopped a branch only if that was the last of its batch.

**Cause.** The second look asked about reviews, and not about tests. The gate sees only the last branch's.

**Fix.** That look also uses the question by which a round passes over failed branches.

**Test.** `checks/bugs/tests/branches/queue-merges-no-branch-that-fails-during-its-test.py`.

**Cost.** None.
