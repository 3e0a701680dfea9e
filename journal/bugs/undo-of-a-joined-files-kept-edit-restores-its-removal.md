# The undo of an edit that was kept in a joined file leaves its removal

Area: Undo

**Found by** a reading of an earlier fix. Two held edits were kept together after their file was joined to another. Undoing one left out a line that only it had removed, and the result said that it might.

**Cause.** The decision changes the other file, and settles the edits in the deleted one. So the other file's trace did not say what it had done for which edit.

**Fix.** The undo traces those edits where they waited, and adds them to the other file's trace. They then have their votes like any kept edit. A held line that never came into that file cannot be copied there, so it still stays out, and the result says so.

**Test.** `checks/bugs/tests/undo/undo-of-a-joined-files-kept-edit-restores-its-removal.py`. `one_of_two_edits_that_were_kept_in_a_joined_file_is_undone_alone` expected the warning, and now expects none.

**Cost.** One more read for such an undo.
