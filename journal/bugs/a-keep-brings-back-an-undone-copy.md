# A keep brings back an undone copy

Area: Decisions

**Found by** a tester of decisions, in two stories of five steps. A move is undone, and an edit that was made in between is kept. A later undo then left the line in neither place.

**Cause.** The keep took the undo for a move, and took it back by text. That put the undone copy in place of the first line. The next undo removed the copy, and left the first line out as the keep's removal.

**Fix.** Text takes back only an author's own move. A line that an undo has restored stays, and a keep that would double it is refused.

**Test.** `undo/second-undo-of-a-move-loses-no-line-that-a-keep-brought-back.py` and `undo-of-a-kept-second-move-loses-no-line.py`.

**Cost.** Those keeps need a merged file. The undo itself is unchanged.
