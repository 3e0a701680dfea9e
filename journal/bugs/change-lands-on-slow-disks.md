# No change to several files landed on slow disks

Area: Whole changes

**Found by** a tester of whole changes. With syncs of 1.2 s on all three nodes, edits of one file landed, and no other change did.

**Cause.** A save takes two syncs, and was waited for for 2 s. A repeated edit finds its pack saved. A repeated change made a new attempt, which timed out in turn.

**Fix.** The driver of a change that is saved already waits for its attempt until its own deadline, while most seats answer and have room. The first call still fails after 2 s, so that a client leaves a node whose own disk has stalled.

**Test.** `checks/bugs/tests/whole/change-lands-on-slow-disks.py`.

**Cost.** Such a repeat can take 20 s to be told that it is not confirmed. There is still no alarm for slow syncs.
