# An undo on a branch spares a decider's own lines

Area: Branches and review

**Found by** a tester of the fixes. Someone merged a file by hand and mended another line. An undo of the held edit took that line too, in silence.

**Cause.** [An earlier fix](undo-on-a-branch-takes-back-a-kept-edit-too.md) gave up the whole edit of a decision that had kept any of the work.

**Fix.** The undo compares the decision with the held edits, each as its author had the file. It is refused if the decision adds, removes, moves or renames anything that they did not. Undoing the decision first works. Looking only for lines with no credit would have missed the decider's removals and moves.

**Test.** `checks/bugs/tests/undo/undo-on-a-branch-spares-a-deciders-own-lines.py`, `checks/bugs/tests/undo/undo-on-a-branch-spares-each-change-of-a-decider.py`.

**Cost.** Such an undo reads the file at the cut of each of those edits.
