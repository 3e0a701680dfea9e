# A branch says if it adds too many files for one merge

Area: Crashes and limits

**Found by** a tester of sizes. A branch with 125,000 new files needed nothing, and every submit failed.

**Cause.** A merge's claim names each new file twice, in one operation of at most 8 MiB.

**Fix.** The branch needs `size`, which says how many files must go on another. The limit stays: lifting it takes a new format of merges.

**Test.** `checks/bugs/tests/branches/branch-that-adds-very-many-files-can-be-submitted.py`.

**Cost.** The estimate refuses about 1% sooner than the format would.
