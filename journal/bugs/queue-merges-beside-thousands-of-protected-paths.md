# The queue merges beside thousands of protected paths

Area: Branches and review

**Found by** a tester of sizes. With 4,200 paths that asked for its test, the queue merged nothing.

**Cause.** A merge's condition named them all, and may have 4,096.

**Fix.** The most crowded directories stand for their paths until those fit, for `submit` too.

**Test.** `checks/bugs/tests/branches/queue-merges-beside-thousands-of-protected-paths.py`.

**Cost.** Beyond that number, an edit of an unprotected neighbour can cause another test.
