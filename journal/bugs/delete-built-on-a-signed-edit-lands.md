# A delete that is built on a signed edit lands

Area: Branches and review

**Found by** a tester of clients. It was held in a conflict with that very edit.

**Cause.** The first guess was its cut. But a delete was taken to fit any version of which it had seen every edit, so also an older one, and it then named the lines of that.

**Fix.** A delete fits only a version with just the lines that were read.

**Test.** `checks/bugs/tests/branches/delete-built-on-a-signed-edit-lands.py`.

**Cost.** None.
