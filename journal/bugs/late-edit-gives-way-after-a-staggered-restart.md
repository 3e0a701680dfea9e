# A late edit stays after a staggered restart

Area: Whole changes

**Found by** a tester of the fixes for late edits. This is still open.

**Cause,** as read from the code. In `Past::late`, the newest moment is fresh while the one that has stood is from before the restart.

**Fix.** None was tried. `is_old` should hold then too.

**Test.** `checks/bugs/tests/whole/late-edit-gives-way-after-a-staggered-restart.py`.
