# A held removal and its undo bring back no undone line

Area: Undo

**Found by** the account of lines. A removal and its undo were pushed out of the tree, and taken by a decision together with a later removal. Undoing that one brought back a line whose writer stood undone.

**Cause.** The held undo counted as a vote for the line, though the two had cancelled out in a file that lacked it.

**Fix.** A taken edit has no vote for a line that an earlier one of the same decision took out, unless the decision left it in the file. A held hunk that removed the line of another in that decision now counts as carried out, so its undo says that the line stays out.

**Test.** `a_held_removal_and_its_undo_bring_back_no_line_that_is_undone`, in `crates/client/tests/lines/undo.rs`.

**Cost.** None.
