# A drop of a waiting file keeps an edit that it had not seen

Area: Checks

**Found by** the simulator, which reported that the drop of a path conflict had displaced a landed edit.

**Cause.** The check was wrong. The edit's file was waiting for its path, so the edit was not in the tree. The drop deletes that file, and the edit that it had not seen goes to a new conflict, as it should.
This was worked out from the operations in the report, and then staged. The seed takes another course since the driver changed.

**Fix.** The check allows that only if the file waited just before, is deleted now, and the edit is in an open conflict.
Two checks are also stricter: a quiet edit needs no conflict only if it is a drop, or if its twin is applied.

**Test.** `checks/bugs/tests/decisions/drop-of-a-waiting-file-keeps-an-unseen-edit.py`.

**Cost.** The simulator reads each file once more for each step. Not measured.
