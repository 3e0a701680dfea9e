# A line that is moved twice is doubled

Area: Undo

**Found by** comparing the manual's pages, for a keep, and by [a stricter account of lines](../stricter-checks.md), for an undo.
A moves a line, and someone moves it again. To undo A's move, or to keep a rival of it, leaves the line twice. The keep says so, and the undo does not. If the line was removed instead, the undo brings it back.

**Cause.** A move is stored as a removal and an insertion of a new line. An undo judges those two apart: the new line is gone already, and nobody else has removed the old one.

**Fix for the keep.** [An earlier attempt](../moved-lines-in-a-decision.md) removed the third author's copy, and a later undo then lost the line. The keep now leaves out its own copy, if its side did not touch that line, and both the rival and the third author clearly moved it.
It then has no vote on the line. Eleven orders of undos after it, of a line and of a block, each left that once.

**Fix for the undo.** A block that an edit only removes in one place and only adds in another is paired by its text. Whoever has since taken a line from the new place answers for the old line too, so that stays out, and the result says so.
That holds if the line was rewritten there too. The first fix left that case out, and it was four of the first seven failures of the account with moved lines.
A move is not paired if it also changed the block, or other lines at either end. Equal texts are common there, and a wrong pair would lose a line.

**Test.** `undo-of-a-move-spares-later-work-on-its-line.py`, `undo-of-a-move-spares-the-rewrite-of-its-line.py` and `keep-doubles-no-line-that-a-third-author-moved.py`.

**Cost.** If such a block has lost a line, the undo fetches the operations that wrote it. If a rival's moved text stands under another writer, the keep traces that writer.
