# A copy's equal edit is not counted once

Area: Working copies

Found by a tester of clients. After a copy's held land had been kept, it raised a counter that someone else had just raised. The land said that there
was nothing to land.

**Cause.** A copy with edits ahead counted as caught up if the tree equalled its new version, and the edit was then drafted on the tree.

**Fix.** That holds only for a change to lines that were held, which may copy what became of them. Any other is drafted on the copy's own version, and
contends.

**Test.** `checks/bugs/tests/copies/equal-edit-of-a-copy-is-not-counted-once.sh`.

**On the way.** Nothing failed.

**Cost.** None.
