# The late rest of a large change displaces newer work

Area: Branches and review

**Found by** reading [an earlier fix](large-late-change-over-http-displaces-nothing.md), and shown by a tester of open bugs. Over HTTP, the first part of a change to a branch is posted in time, and the rest five seconds later. The rest pushes newer work into a conflict. This is still open.

**Cause.** `check_opening` passes any work that has a saved fellow, since refusing it would leave its change unfinished.

**Fix.** None was tried. The rest would have to be saved as held, and [no node can hold a branch's work](stalled-work-displaces-nothing-on-a-branch.md).

**Test.** `checks/bugs/tests/branches/late-rest-of-a-large-change-displaces-nothing.py`.

**Cost.** None.
