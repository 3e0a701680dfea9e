# A keep takes an opposite edit of another file for a move

Area: Decisions

**Found by** a tester of the fixes for decisions. If one change makes opposite edits in two files, keeping a rival's rewrite or removal of one of those lines leaves the loser's line in the file, and calls it moved.

**Cause.** It came with the fix for lines that are swapped between files, which stays, as that bug lost a line.

**Fix.** A swap between files and two opposite edits are the same operations, so either guess is sometimes wrong. A keep that would remove such a line is refused, and a merged file decides it.

**Cost.** That refusal.

**Test.** `checks/bugs/tests/decisions/keep-takes-no-opposite-edit-of-another-file-for-a-move.py`.
