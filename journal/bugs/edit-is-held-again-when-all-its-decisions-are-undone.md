# An edit is held again when all its decisions are undone

Area: Undo

**Found by** the account of lines. One author kept an edit, undid that, and kept the copy. After an undo of that author, the edit's line was neither in the file nor in a conflict.

**Cause.** The first decision stood undone, so its edit was taken to be held again already. That allowed for a copy which the undo drops, but not for one which an undone decision had settled.

**Fix.** It allows for both.

**Test.** `undoing_a_decider_who_undid_a_decision_and_decided_again_holds_the_edit_again`, in `crates/client/tests/lines/undo.rs`.

**Cost.** None.
