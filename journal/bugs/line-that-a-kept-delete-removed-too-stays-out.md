# A line that a kept delete removed too stays out

Area: Undo

**Found by** a tester of clients. Two edits deleted one line, and the held one was kept. Undoing the other brought the line back, and said nothing.

**Cause.** The decision had nothing to change, so it was signed as a drop, which is also how keeping the other side is signed.

**The first fix** had such a decision spend the gaps of the removal. A tester found two faults, and it was taken out. The kept edit could not be undone, since that
changed no line. And the next edit at that place was held, against a decision that had changed nothing.

**Fix.** The drop lists what it keeps twice. Both formats allow that, and reduction does not see it. A trace that asks for the latest edits also shows the removals that were dropped
beside them, and the client counts those whose drop has the mark. An undo that voids or revives such a vote, and changes no line, signs an edit that does nothing, so that it is recorded.

**Tests.** `checks/bugs/tests/undo/line-that-a-kept-delete-removed-too-stays-out.py`, and `a_line_that_two_edits_removed_returns_when_both_are_undone` in `crates/client/tests/lines/undo.rs`.
`undo/line-returns-when-a-kept-delete-and-then-its-rival-are-undone.sh` and `decisions/edit-lands-after-a-decision-that-changed-no-line.sh` show the two faults of the first fix.

**On the way.** A trace gives no hunks for an edit of a name, so decisions on names were at first taken for drops, and three scripts failed. Keeping the file's creation was also
considered as the mark, but a read would have shown that edit behind the conflict.

**Cost.** One more round trip for an undo beside a dropped removal. A decision that an older client signed has no mark, and still counts as a drop. So does any while an older node answers.
