# A stale change to two files cannot be kept on a branch

Area: Branches and review

**Found by** a tester of the fixes for stale edits. A rival changed both files, and the author read the uncontested one again before landing. The conflict showed neither side, and a keep was refused. **Still open.**

**Cause.** Not established. The refusal says that the version which the edit was made on is not known. No fix has been tried.

**Test.** `checks/bugs/tests/branches/stale-change-to-two-files-can-be-kept.py`, which is expected to fail.
