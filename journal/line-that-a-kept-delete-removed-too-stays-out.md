# A line that a kept delete removed too stays out

Area: Undo

**Found by** a tester of clients. Two edits deleted one line, and the held one was kept. Undoing the other brought the line back, and said nothing.

**Cause.** The decision had nothing to change, so it was signed as a drop, which is also how keeping the other side is signed.

**Still open.** For a while such a decision spent the gaps of the removal, so that the kept edit had its vote. A tester of that fix found two faults, and it was taken out.
The kept edit could not be undone, since that changed no line, so the line stayed out when both were undone. And the next edit at that place was held, against a decision that had changed nothing.
A fix needs an undo that can be recorded with no edit, and a mark on the drop that spends no gap.

**Test.** `checks/bugs/tests/undo/line-that-a-kept-delete-removed-too-stays-out.py` is expected to fail. `undo/line-returns-when-a-kept-delete-and-then-its-rival-are-undone.sh`
and `decisions/edit-lands-after-a-decision-that-changed-no-line.sh` show those two faults, and pass.
