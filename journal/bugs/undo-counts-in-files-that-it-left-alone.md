# An undo counts in the files that it left alone

Area: Undo

**Found by** the account of lines, with seeds 10242, 13060 and 20366. Undoing an undo left a line out. And at level 0 a line came back although one of its two undos stood.

**Cause.** An undo that had nothing to change in a file has no place among its edits. Its stamp placed it, and one later edit with a slow clock put it after the undos that had followed it.
It also counted only if it had applied in another file, and not if an equal edit had done its work there.

**Fix.** It comes before any undo with a later stamp, since each is stamped after those that it knows. An equal edit in the other file counts, as it does in the same file.

**Tests.** `an_undo_is_redone_in_a_file_that_it_left_alone_although_a_later_clock_is_slow`, `an_undo_that_only_repeated_a_drop_still_counts` and `an_undo_that_only_repeated_another_counts_in_the_files_that_it_left_alone` in `crates/client/tests/lines/undo.rs`.

**On the way.** Stamping every such undo a millisecond later did not help with seed 10246, whose clock is 700 ms slow, and broke the order of a restore and the next edit at level 0.

**Cost.** One more read for an earlier undo that is held.
