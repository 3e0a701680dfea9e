# A late file that a move leads displaces nothing

Area: Branches and review

**Found by** a tester of the fixes for late work. On a branch, a late new file still pushes out a newer one if a directory's move leads it to that path.

**Cause,** as read from the code. The check of late work does not follow a new file through a directory's move.

**Fix.** None has been tried, and the bug is open.

**Test.** `checks/bugs/tests/branches/late-file-that-a-move-leads-displaces-nothing.py`.
