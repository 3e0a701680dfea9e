# Undoing a restore spares others' lines, whatever the clocks say

Area: Undo

Found by the account of lines. E restored a file on a clock that was ahead, B wrote in it, and E wrote on both sides of B's line. Undoing E deleted
the file with B's line.

**Cause.** E's edits hid the gaps that B had made, and the undo then went by stamps to tell whether B's line was later than the restore.

**Fix.** A restore names the edits that the delete had not seen. If it names none, any such edit is later.

**Test.** `checks/bugs/tests/undo/undo-of-a-restore-spares-others-lines.py`.

**On the way.** Nothing failed. At level 0, or if the restore did name one, a line between undone edits is still judged by its stamp.

**Cost.** None.
