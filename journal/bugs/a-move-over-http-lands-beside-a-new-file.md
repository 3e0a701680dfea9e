# A directory move over HTTP lands beside a new file

Area: Whole changes

**Found by** a tester of clients. A move was held with no rival because a file had been added since its draft. Once undos recorded moves, an undo was held in the same way, which the release had not done.

**Cause.** The look found a file that the move would leave behind, and a node cannot make a second attempt with new edits.

**Fix.** The node publishes the move, and the outcome names each such file in `left`.

The first attempt had the node move the file afterwards. Admission refused that, as a node's key may write no names, and that limit is worth more than this.

**Test.** [`http-move-takes-a-new-file-along.py`](../../checks/bugs/tests/whole/http-move-takes-a-new-file-along.py), `http-undo-of-a-move-takes-a-new-file-along.py`.

**Cost.** The outcome of such a move takes a few more reads. Not measured.
