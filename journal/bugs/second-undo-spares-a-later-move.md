# A second undo spares a later move

Area: Undo

Found by a tester of undo. A's move was undone, B made it again on purpose, and a second undo of A took it back.

**Cause.** A later move that ended where the undone one had ended was taken for the undo of an undo.

**Fix.** An earlier undo and the name edits that it took back are passed over together, so B's move is judged by itself.

**Test.** `checks/bugs/tests/undo/second-undo-spares-a-later-move.py`.

**On the way.** It passed with the first version of the ledger.

**Cost.** None beyond that of [the ledger](../ledger-of-votes.md), and not measured apart from it.
