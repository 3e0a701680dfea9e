# A line that is moved twice is doubled

Area: Undo

**Found by** comparing the manual's pages, for a keep, and by [a stricter account of lines](../stricter-checks.md), for an undo. **Still open.**
A moves a line, and someone moves it again. To undo A's move, or to keep a rival of it, leaves the line twice. The keep says so, and the undo does not. If the line was removed instead, the undo brings it back.

**Cause.** A move is stored as a removal and an insertion of a new line. An undo judges those two apart: the new line is gone already, and nobody else has removed the old one.

**Why it stays.** For the keep, [an earlier attempt](../moved-lines-in-a-decision.md) removed the third author's copy, and a later undo then lost the line. For the undo, no fix has been tried.
It would have to pair each removed line with an added one by their text, and an undo now fetches the text of removed lines only where someone has written beside them.

**Test.** `keep-doubles-no-line-that-a-third-author-moved.py` and `undo-of-a-move-spares-later-work-on-its-line.py`, which are expected to fail.
