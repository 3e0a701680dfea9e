# An earlier undo counts whenever it stands

Area: Undo

**Found by** the account of lines. In six ways a later undo took an earlier one not to have happened, and so brought back an undone line, or found nothing to do.

| The earlier undo | Cause | Fix |
|---|---|---|
| Had held a change again, which was then undone | The copy was one of its operations, so all of it seemed undone. | A copy that goes with its original is parted from the undo. |
| Repeated an edit in the tree, and was quiet or dropped for it | It had no applied edit. | It counts, and is not held again when its twin is undone. |
| Was not seen by a later delete | Its fate is then that of an edit in a conflict. | The trace says whether it is applied. |
| Had the targets of an undo that had found the file deleted, and more | It was taken to have only finished that one, and so ended with it. | Only an undo that restores the file finishes another. |
| Had no edit of the file, and a slow clock | Only its stamp places it among the file's edits. | Such an undo is stamped no earlier than the edits that it has traced. |
| Was one of two equal undos by one key in one millisecond | They had one list of targets, and so were one undo. | The list also depends on the operation's nonce. |

**Tests.** `an_undo_with_nothing_to_do_in_a_file_counts_there_although_its_clock_is_slow`, `an_undo_that_restored_no_file_has_finished_no_other`, `an_undo_stands_although_a_change_that_it_held_again_is_taken_back`, `an_undo_stands_although_an_equal_edit_did_its_work` and `an_undo_stands_although_a_delete_has_not_seen_it`,
in `crates/client/tests/lines/undo.rs`.

**On the way.** The second fix also passed over an undo's *copy* of an edit, if that was dropped for the decision that it repeats, and the account lost its lines. Only an undo's own edits count so.
`a_copy_that_was_dropped_for_the_decision_that_it_repeats_is_held_again` shows it.

**Still open.** A delete that stands undone counts again when the decision that restored its file is undone. Passing over every such delete fixed that, but the undo of an undo that restores a file then
did nothing, so it was taken out. At level 0 an undone line can also return once its removal has been displaced, as an undo counts only the undos since its target. Both have marked scripts.

**Cost.** None that was measured.
