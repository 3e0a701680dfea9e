# Undoing a directory's move for one file does nothing

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. The undo succeeded all the same.

**Cause.** It gave up the file's rename, and the file then followed the note of the same move.

**Fix.** Such an undo lands the reverse as a new rename, which passes that note.

**Test.** `checks/bugs/tests/branches/undo-of-one-file-of-a-move-on-a-branch-moves-it-back.py`.

**Cost.** None.
