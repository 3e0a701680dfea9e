# Keeping all doubles a line that both sides moved

Area: Decisions

**Found by** a tester of lines. Two authors moved one line to different places, and `--all` left it in both.

**Cause.** A moved line has a new id, so each copy passes for its author's own. The result only named it.

**Fix.** It is refused, by [the count of lines](../counting-a-decisions-lines.md). Two fixes had been tried before.

- To refuse the decision failed both random tests of moves, and `undo-of-one-of-two-moves-loses-no-line.py`. They required that `--all` can decide such a conflict.
- To leave the held copy out passed all of those. But an undo of the first move then lost the line, in three of four stories by hand: those where the held edit did more than move it. The ledger counted its removal, and has no text to tie that to the copy.

**Test.** `checks/bugs/tests/decisions/keeping-all-doubles-no-line-that-both-moved.py`.

**Cost.** Such a conflict needs a merged file.
