# A far node heeds a close and a rival

Area: Branches and review

**Found by** a reader of the fix for late work. With regions 600 ms apart, late work displaced an edit that had just been acknowledged.

**Cause.** A node judged late work by what it had applied.

**Fix.** It first fetches all that has been acknowledged. The same suspicion of a close proved false while the nodes are in reach: a close is acknowledged only after a round trip to every group, and the far node had it by then.

**Test.** `checks/bugs/tests/branches/far-node-heeds-a-close-and-a-rival.py`.

**Cost.** A round trip to every group for work that is over two seconds old.
