# An undo fits beside 64 labels

Area: Undo

Found by a tester of the fixes to clients. With 63 or more labels of the user's, an undo was refused.

**Cause.** The [ledger](../ledger-of-votes.md) gives each undo two labels, which count towards the limit.

**Fix.** If they do not fit, an operation with no edits has them. It shares the undo's author, stamp and list, by which later undos find the rest.

**Test.** `an_undo_with_no_room_for_labels_is_known_to_later_ones` in `crates/client/tests/lines/undo.rs`.

**On the way.** Leaving the list out would have been simpler, but a later undo could then bring an undone line back.

**Cost.** For such an undo, one more round trip and an empty entry in the log. Each later undo that finds it makes two more calls or so.
