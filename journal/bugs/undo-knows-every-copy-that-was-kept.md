# An undo knows every copy that was held again and kept

Area: Undo

**Found by** a tester of clients, and by the account of lines. A removal of a last line with no newline was dropped, held again and kept, and could then not be undone. And undoing
the author of an undo took back another's whole change, which that undo had only held again and a decision had kept.

**Cause.** A copy was tied to its original only if it waited and added no line. The first writes the line above again, without its newline. The second is a claim.

**Fix.** Every copy that names its original is tied to it. A dropped edit is also no longer said to lose a line whose ending it only changed.

**Tests.** `checks/bugs/tests/undo/undo-of-a-last-line-removed-at-second-try-restores-it.py`, and `undoing_an_undoer_spares_a_change_that_it_held_again_and_another_kept` in `crates/client/tests/lines/undo.rs`.

**Cost.** None that was measured.
