# A second undo of a restoring decision is not held

Area: Undo

Found by a tester of the fixes to undo. A decision restored a deleted file, and was undone, redone and undone. The last undo was held, against itself.

**Cause.** The first delete had not seen the redo's lines, so they passed for someone's edit that must contend with the new delete. The undo's own edit
took over their gaps, and an earlier fix then left it unseen.

**Fix.** Earlier undos that only took back the targets, or one another, are not among the edits that a delete has missed.

**Test.** `checks/bugs/tests/undo/second-undo-of-a-restoring-decision-is-not-held.py`.

**Left.** An undo whose edit touches a gap of someone's edit that the delete really missed is still listed as a side of that conflict.

**Cost.** None.
