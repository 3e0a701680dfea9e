# The guard against stale buffers refuses a formatter's work

Area: Working copies

**Found by** a tester who replayed a real project. Two formatted files equalled their versions of years before. A revert by hand in a new clone was refused too.

**Cause.** Any of the last 16 versions from before the clone counted as one that had come back.

**Fix.** The last such version, and one with the same letters as the present one, count only if something shows that the file is old: the copy's own Git has it, or its time is from before the clone.
The first try asked that of every such version. A tester then carried a file into a new clone with a plain `cp`, and took back six fixes.

**Test.** `checks/bugs/tests/copies/version-that-the-copy-never-had-lands.py` and `backup-put-back-by-cp-reverts-nothing-in-silence.py`.

Two older tests now give the very last version its old time. A tester of connectors read a first change, which did so for every version, and found it weaker. This is the form that the tester asked for.

**Cost.** A backup that lacks only the last edit before the clone lands, if a plain `cp` has given it a new time. It has the bytes and the time of a revert by hand. [That part was taken back](backup-that-lacks-only-the-last-edit.md).
