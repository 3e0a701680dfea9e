# The queue asks an approval of every branch that it takes

Area: Whole changes

**Found by** a tester of the gate. Two agents that may not write main had the queue of `src` merge a change to `deploy`, with no approval that counts.

**Cause.** The queue took a branch for any file that it had touched in its paths, even by an edit that was undone. It asked for an approval only if the branch changed something there.

**Fix.** It takes only branches that change something in its paths.

**Test.** `checks/bugs/tests/branches/queue-asks-an-approval-of-every-branch-that-it-takes.py`.

**Cost.** None.
