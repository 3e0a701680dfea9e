# A land during a slow save deletes the file

Area: Working copies

**Found by** reading the fix for saving tools.

**Cause.** A land waits only 200 ms for a missing file. With no backup beside it, a slower save looks like a delete.

**Fix.** The first land cannot spare it while a plain `rm` lands as a delete. Until the first land ends, the scene makes the very system calls of a user who deletes that file for good, and no program has it open.
So any land that spares the one fails the other. A longer wait would only move the limit, and slow each real delete.
A land that names its paths leaves the file alone, and one that deletes it says so.

What can be mended is the lasting harm. The copy remembers its deletes. A new file at such a path that is half alike, as in a move, lands as that file, restored and edited.
So the two lands end as one would have, with the old authors. This was first rejected, as a file that is meant to be new would get another's history. The test of likeness keeps that as rare as a wrong move.
Everyone still lacks the file between the two lands. On main that also holds for the first land after a sync, if the deleted file is still as it was left.

**Test.** `checks/bugs/tests/copies/land-during-a-slow-save-deletes-nothing.py`, `file-that-returns-after-a-slow-save-loses-nothing.py` and `file-that-returns-after-a-sync-keeps-its-authors.py`.

**Cost.** A record for each delete, until the first land after a sync.
