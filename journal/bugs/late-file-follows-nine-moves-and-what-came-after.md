# A late file follows the first of nine moves, after the ninth is undone

Area: Decisions

**Found by** a tester, once. A directory was moved away nine times, and the ninth move was undone. A file from before all that went to the second move's directory.
It was also suspected of a move of the first target. That is false for a program: the test moves it on before and after the ninth move, and both passed without the fix.

**Cause.** The undo restores the first note, which the ninth move had deleted to make room. A note has the stamp of its naming edit, so the oldest became the newest.

**Fix.** For following, a note that was restored by the undo of a move of the same path has the stamp of its creation.

**Test.** `checks/bugs/tests/decisions/late-file-follows-nine-moves-and-what-came-after.py`.

**Cost.** One more read for each missed note of a path that has eight.
