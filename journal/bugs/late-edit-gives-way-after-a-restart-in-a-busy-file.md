# A late edit gives way after a restart in a busy file

Area: Whole changes

**Found by** a tester of the fixes for late edits. After all nodes restart, an edit that had stalled displaces landed work for good if any other line of its file was edited meanwhile.

**Cause,** as read from the code. What a node keeps across a restart does not protect an edit if the file has had a newer one.

**Fix.** None has been tried, and the bug is open.

**Test.** `checks/bugs/tests/whole/late-edit-gives-way-after-a-restart-in-a-busy-file.py`.
