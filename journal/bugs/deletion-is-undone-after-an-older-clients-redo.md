# A deletion is undone after an older client's redo

Area: Undo

Found by a tester of the fixes to clients. Once a client of version 0.2 had taken back a newer undo of a deletion or a move, that could not be undone again.

**Cause.** The [ledger](../ledger-of-votes.md) brought this in. Such an undo lists no targets, and looked like anyone's later deletion.

**Fix.** An operation counts as the undo of an undo if it only reverses what that did in the file, and has the message that ogv gives an undo. [That message must name the undo](older-clients-undo-is-no-redo.md).

**Test.** `checks/bugs/tests/undo/deletion-is-undone-after-an-older-clients-redo.py`.

**On the way.** With another message, nothing in it differs from a deliberate deletion. The line then stays out, and the result names that change.

**Cost.** One more call, only where such a reversal is in the trace.
