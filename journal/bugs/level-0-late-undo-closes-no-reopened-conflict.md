# At level 0 a late undo closes no conflict that another has opened

Area: Undo

**Found by** the account of lines. Two undos each deleted a deleted file again: one to open a conflict with an edit, and one to close another. The line of the first edit was then in no conflict.

**Cause.** In format 1 two deletes of one slot are the same change, whatever each has seen. The earlier stamp won, and the other was quiet.

**Fix.** That rule cannot change. At level 0 the undo that opens a conflict signs its delete twice, the second built on the first. It is then the deeper, and its rival is held and not quiet.

**Tests.** `checks/bugs/tests/undo/level-0-late-undo-closes-no-reopened-conflict.py`, and one in `crates/client/tests/lines/undo.rs`.

**Cost.** One more operation and round trip for such an undo.
