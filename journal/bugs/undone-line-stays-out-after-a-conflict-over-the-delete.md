# An undone line stays out after a conflict over the delete

Area: Undo

**Found by** a reading of [an earlier fix](undone-line-stays-out-when-a-keep-restores-its-file.md). It takes a partition, as a stale delete is otherwise held. An undo by author closed a conflict over a delete, and a keep then restored the file with that author's lines.

**Cause.** An undo that closed such a conflict left the deleted file's lines as they were.

**Fix.** It takes them back, if it undoes more there than the edits in that conflict. To do so always failed `an_edit_of_a_deleted_file_is_held_again_after_a_later_decision_too`, so a later keep still restores those edits if only they were undone (`undone-edit-that-a-delete-had-not-seen-stays-out.py`). The script also has an undo that opens such a conflict, which was right already.

**Test.** `checks/bugs/tests/undo/undone-line-stays-out-after-a-conflict-over-the-delete.py`.

**Cost.** A redo opens the conflict again with all those lines, under the name of whoever redoes it.
