# The guard against stale buffers refuses a formatter's work

Area: Working copies

**Found by** a tester who replayed a real project. Two formatted files equalled their versions of years before. A revert by hand in a new clone was refused too.

**Cause.** Any of the last 16 versions from before the clone counted as one that had come back.

**Fix.** Such a version counts only if something shows that the file is old: the copy's own Git has it, or its time is from before the clone.

**Test.** `checks/bugs/tests/copies/version-that-the-copy-never-had-lands.py`.

**Cost.** A backup from before the clone lands if a plain `cp` has given it a new time. It has the bytes and the time of a revert by hand.
