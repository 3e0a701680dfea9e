# The queue takes a refused branch once its obstacle is gone

Area: Whole changes

**Found by** a tester of the gate. An admin mended the rule for which the nodes had refused a merge, and the queue left the branch alone for an hour.

**Cause.** Only a new state or review ended that wait.

**Fix.** A change of the rules ends it too.

**Test.** `checks/bugs/tests/branches/queue-takes-a-refused-branch-once-its-obstacle-is-gone.py`.

**Cost.** None.
