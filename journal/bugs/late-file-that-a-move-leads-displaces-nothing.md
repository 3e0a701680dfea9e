# A late file that a move leads displaces nothing

Area: Branches and review

**Found by** a tester of the fixes for late work. On a branch, a late new file still pushes out a newer one if a directory's move leads it to that path.

**Cause.** The check of late work does not follow a new file through a directory's move.

**Fix.** The check now [lays the branch with and without the work](late-drop-that-displaces-nothing-is-taken.md).

**Test.** `checks/bugs/tests/branches/late-file-that-a-move-leads-displaces-nothing.py`.

**Cost.** None.
