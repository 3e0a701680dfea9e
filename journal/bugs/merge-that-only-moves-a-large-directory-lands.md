# A merge that only moves a large directory lands

Area: Crashes and limits

**Found by** a tester of the fixes to the gate. The move of 133 MB was over a small node's new limit, and has no parts.

**Cause.** The gate read the text of every file that a merge moves.

**Fix.** It reads no lines of a file that the merge's branches only move.

**Test.** `checks/bugs/tests/limits/merge-that-only-moves-a-large-directory-lands.py`.

**Cost.** None.
