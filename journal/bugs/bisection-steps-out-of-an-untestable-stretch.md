# A bisection steps out of a stretch that cannot be tested

Area: Watches and history

**Found by** a tester of history. It took 48 runs for 100 changes.

**Cause.** After a skip it tried the next change.

**Fix.** It tries the middle of the widest gap between skipped changes.

**Test.** `checks/bugs/tests/watches/bisection-steps-out-of-an-untestable-stretch.py`.
