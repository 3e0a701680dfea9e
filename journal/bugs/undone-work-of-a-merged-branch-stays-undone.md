# Undone work of a merged branch stays undone

Area: Undo

**Found by** a reviewer of the design. A line of an undone work came back with the undo of its removal.

**Cause.** The undo of one work of several was an ordinary edit, with no list of targets.

**Fix.** It lists the work, to which the merge has credited the lines.

**Test.** `checks/bugs/tests/undo/undone-work-of-a-merged-branch-stays-undone.py`, `checks/bugs/tests/branches/undone-merged-work-can-be-redone.py`.

**Cost.** One more small operation.
