# The queue runs as many jobs as it allows

Area: Whole changes

**Found by** a tester of assumptions. `--jobs 256` ended with "Too many open files".

**Cause.** The queue kept the usual soft limit of 1,024.

**Fix.** It raises its own limit, and gives tests the old one.

**Test.** `checks/bugs/tests/branches/queue-runs-as-many-jobs-as-it-allows.py`.

**Cost.** None.
