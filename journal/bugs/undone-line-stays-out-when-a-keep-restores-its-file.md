# Undone line stays out when a keep restores its file

Area: Undo

**Found by** a tester of lines. A change to two files was undone while one was deleted. A keep restored that file with the undone line.

**Cause.** An undo left a deleted file's lines for a later undo of the delete. A decision knew nothing of that.

**Fix.** An undo that changes anything else now takes the lines back in the deleted file too, and deletes it again.

**Wrong guess.** To do so in that last case too. The new gaps hid the edit from the delete, and a redo no longer held it again.

**Test.** `checks/bugs/tests/undo/undone-line-stays-out-when-a-keep-restores-its-file.py`.

**Cost.** Such an undo is planned twice. Its redo can now be refused as a part of a change, as for any other file, so `a_redo_says_that_a_line_stays_out_of_a_restored_file` names a path. Where the undo closes or opens a conflict over the delete, see [that case](undone-line-stays-out-after-a-conflict-over-the-delete.md).
