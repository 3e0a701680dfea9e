# An undo makes no link of a document after two changes of type

Area: Undo

**Found by** the account of lines. A link became a file, a link and a file. Undoing the first of those changes made a link of the last text.

**Cause.** The rule that restores a link just as it was did not check that the last change was the target.

**Fix.** It does.

**Test.** `an_undo_makes_no_link_of_a_document_that_was_one_again_in_between`, in `crates/client/tests/lines/undo.rs`.

**Cost.** None.
