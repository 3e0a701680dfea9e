# A side shows a line twice that a merge has moved

Area: Decisions

**Found by** the account of lines, with its new question whether a side has a line twice. That was five of its seven failures in 30 runs of up to 300 fresh histories.

**Cause.** A side's base is pieced together from several moments. If a merge by hand has put a line elsewhere between two of them, the base has it in both places.

**Fix.** Such a stretch keeps each line's first place.

**Still open.** A held edit's own copy of a line can repeat one in the base. Decisions find the lines that wait by those copies, so leaving the copy out is not safe. Leaving out the other has not been tried.

**Test.** `checks/bugs/tests/decisions/side-shows-a-line-once-that-a-merge-has-moved.py`, and for what is open, `lost-decisions-side-shows-a-line-once.py`.

**Cost.** The runs of each base are sorted once.
