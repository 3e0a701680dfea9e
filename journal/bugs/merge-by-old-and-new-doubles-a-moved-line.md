# A merge by `old` and `new` doubles a moved line

Area: Decisions

**Found by** a tester of the fixes for merges by hand. Two authors moved one line to different places, and such a merge left it in both.

**Cause.** It takes what the held edit does elsewhere, which was the paste, and counted nothing afterwards.

**Fix.** It is refused if a line that a held edit has moved is there once as typed, and twice in the result. That holds on a branch too.

**Test.** `decisions/merge-by-old-and-new-doubles-no-moved-line.py`.

**Cost.** None that shows.
