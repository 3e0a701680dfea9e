# A new file stays held when its decision is undone twice

Area: Undo

Found by the account of lines. Someone kept a held change with a new file, and undid that. An undo of all their work then left the new file nowhere.

**Cause.** It dropped the first undo's copy, and holds the original again only where it drops a copy in the same file. The copy of a new file is another file.

**Fix.** A file that was never in the tree is held again whenever the undo that had done so is taken back with the decision.

**Test.** `a_new_file_stays_held_when_a_decision_and_its_undo_are_both_undone` in `crates/client/tests/lines/undo.rs`.

**Cost.** If someone has decided the copy meanwhile, the file is held once more. The first copy of the change's other edits may stay held too, in a
conflict of its own.
