# Clearing a test's copy leaves a cache as it was

Area: Whole changes

**Found by** a tester of assumptions. A read-only file that a test had linked into its copy became writable. The same tester suspected that a mounted directory would be emptied.

**Cause.** The last clearing changed the mode of every file, and each went down into mounts.

**Fix.** Only the modes of directories change, and a mount is not entered.

**Test.** `checks/bugs/tests/branches/test-leaves-a-linked-cache-as-it-was.py`, `checks/bugs/tests/watches/bisection-empties-nothing-that-its-test-mounted.py`.

**Cost.** If a test leaves something mounted, the copies stay under `TMPDIR`.
