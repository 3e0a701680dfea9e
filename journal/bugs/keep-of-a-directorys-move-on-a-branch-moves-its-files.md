# Keeping a directory's move on a branch drops it

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. Each decision succeeded, and moved nothing.

**Cause.** A side is the difference between the file with the stuck edit and without it. Without its rename, the file followed the note of the same move.

**Fix.** The version without the rename also lacks the notes of that change.

**Test.** `checks/bugs/tests/branches/keep-of-a-directorys-move-on-a-branch-moves-its-files.py`.

**Cost.** None.
