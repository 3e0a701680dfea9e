# A land during a slow save deletes the file

Area: Working copies

**Found by** reading the fix for saving tools. This is still open.

**Cause.** A land waits only 200 ms for a missing file. With no backup beside it, a slower save looks like a delete.

**Fix.** None was tried. A longer wait would only move the limit, and slow each real delete.

**Test.** `checks/bugs/tests/copies/land-during-a-slow-save-deletes-nothing.py`.

**Cost.** None.
