# A land during a slow save deletes the file

Area: Working copies

**Found by** reading the fix for saving tools. This is still open.

**Cause.** A land waits only 200 ms for a missing file. With no backup beside it, a slower save looks like a delete.

**Fix.** None is possible while a plain `rm` lands as a delete. Until the first land ends, the scene makes the very system calls of a user who deletes that file for good, and no program has it open.
So any land that spares the one fails the other. A longer wait would only move the limit, and slow each real delete.
The second land could bring the old file back, with its authors. But everyone would still have lacked it meanwhile, and a file that is meant to be new would get another's history. A land that names its paths leaves the file alone.

**Test.** `checks/bugs/tests/copies/land-during-a-slow-save-deletes-nothing.py`.

**Cost.** None.
