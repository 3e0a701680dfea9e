# The queue blames no branch for a failing main

Area: Whole changes

**Found by** a tester of faults. While main failed, each approved branch failed too, and stayed out once main was mended.

**Cause.** Main was never tested by itself.

**Fix.** It is, before the first branch of a batch is blamed. If it fails, the branch's failure says so, and any queue takes that branch again once main passes. The failure is still recorded: it takes an earlier pass back, and whoever tries to mend main needs its output.

**Test.** `checks/bugs/tests/branches/queue-blames-no-branch-for-a-failing-main.py`.

**Cost.** Up to one more test for each branch at fault. While such branches wait, an idle queue tests main whenever that changes.
