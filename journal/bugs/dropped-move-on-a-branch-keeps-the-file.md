# Dropping a move on a branch deleted the file

Area: Branches and review

**Found by** a tester of branches. One author created a file, another moved it to a path that main took, and `decide --drop` deleted it without a word.

**Cause.** The drop knew only the file's path on main, and deleted a file that had none.

**Fix.** The drop gives up the move, and lists it under `dropped`. A file that was created at the contested path still goes, and its lines are listed under `removed`.

**Test.** `checks/bugs/tests/branches/dropped-move-on-a-branch-keeps-the-file.py`

**Cost.** None.
