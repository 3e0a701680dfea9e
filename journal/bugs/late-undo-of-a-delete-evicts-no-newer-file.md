# A late undo of a delete evicts no newer file

Area: Branches and review

**Found by** a tester of the fixes for late work. On a branch, the late undo of a delete or a move still pushes a newer file at that path into a conflict.

**Cause.** The check of late work does not ask which path an undo takes back.

**Fix.** The check now [lays the branch with and without the work](late-drop-that-displaces-nothing-is-taken.md).

**Test.** `checks/bugs/tests/branches/late-undo-of-a-delete-evicts-no-newer-file.py`.

**Cost.** None.
