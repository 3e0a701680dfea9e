# An undo passes over a change that a branch has redone

Area: Branches and review

**Found by** a tester of the fixes to branches. Main undid a change, and a branch brought it back. The next undo skipped those files in silence.

**Cause.** Since `f6268b47`, an undo leaves out the files in which an undo of main stands. Work lists no targets, so a redo on a branch did not count.

**Fix.** A file that has lines which the change wrote is not left out. A change that only removes or renames leaves no such trace, so its redo looks like another author's equal change. That file is still left out, and `left` or the error names it.

**Test.** `checks/bugs/tests/branches/change-that-a-branch-has-redone-can-be-undone-again.py`.

**Cost.** A read of each file that was undone. To take back such a removal, undo the work that has redone it.
