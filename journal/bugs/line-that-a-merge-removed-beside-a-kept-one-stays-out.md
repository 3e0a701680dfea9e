# Line that a merge removed beside a kept one stays out

Area: Undo

**Found by** a tester of lines. Undoing one side of a merge by hand brought back the next line, which the merger had removed.

**Cause.** A decision's hunk was void as a whole.

**Fix.** A line that neither a held edit nor a rival touched counts as the decider's own removal.

**Test.** `checks/bugs/tests/undo/line-that-a-merge-removed-beside-a-kept-one-stays-out.py`.

**Cost.** The trace does not name every rival. So a line that any traced edit wrote in place of another still counts as a rival's.
