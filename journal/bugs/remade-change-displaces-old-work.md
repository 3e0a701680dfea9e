# A key calls a stale change just remade, and displaces old work

Area: Keys

**Found by** reading the code, after [the same was closed for plain edits](a-key-says-that-it-has-checked.md).

**Cause.** For a change of up to 128 edits, the driver went by the sender's word on when it had read the files.

**Fix.** It also asks the view when the edits in the way were saved, as it does for a wide change.

**Test.** `a_key_that_calls_a_stale_change_just_remade_displaces_only_what_has_not_stood` in `crates/client/tests/lines/whole.rs`.

**Cost.** One more question for each file in which a remade change displaces an edit. If that edit took over 1.5 s to arrive, the change is made once more.
