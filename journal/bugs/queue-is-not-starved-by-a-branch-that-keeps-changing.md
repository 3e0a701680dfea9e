# One busy branch starves the queue

Area: Branches and review

**Found by** a tester of the gate and the queue. With one job, a branch that changed during each test stopped all merges. 0.4.0 did not have this: it came with the queue's second look.

**Cause.** That look voided the only test, and the next round took the same batch.

**Fix.** After a round in which no test counts, the next takes only the branches before the one that changed.

**Test.** `checks/bugs/tests/branches/queue-is-not-starved-by-a-branch-that-keeps-changing.py`.

**Cost.** Batches stay smaller for a few rounds, and grow fourfold with each merge.
