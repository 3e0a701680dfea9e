# An undone line stays out after a conflict over the delete

Area: Undo

**Found by** a reading of [an earlier fix](undone-line-stays-out-when-a-keep-restores-its-file.md). It takes a partition, as a stale delete is otherwise held. An undo by author closed a conflict over a delete, and a keep then restored the file with that author's lines.

**Cause.** An undo that closed such a conflict left the deleted file's lines as they were.

**Fix.** It takes them back, even if it undoes only the edits in that conflict (`undone-edit-that-a-delete-had-not-seen-stays-out.py`). At first that failed `an_edit_of_a_deleted_file_is_held_again_after_a_later_decision_too`, as the undo's gaps hid those edits from a redo. The redo now opens the conflict by the undo's own gaps. The script also has an undo that opens such a conflict, which was right already.

**Test.** `checks/bugs/tests/undo/undone-line-stays-out-after-a-conflict-over-the-delete.py`.

**Cost.** A redo opens the conflict again with all those lines, under the name of whoever redoes it.
