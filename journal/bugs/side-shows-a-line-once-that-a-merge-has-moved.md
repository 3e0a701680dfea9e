# A side shows a line twice that a merge has moved

Area: Decisions

**Found by** the account of lines, with its new question whether a side has a line twice. That was five of its seven failures in 30 runs of up to 300 fresh histories.

**Cause.** A side's base is pieced together from several moments. If a merge by hand has put a line elsewhere between two of them, the base has it in both places.

A held edit's own copy of a line can repeat one in the base too.

**Fix.** A report shows such a line in its first place, which is where a keep puts it, and a merge tool gets it once. A node's raw view still has both, so the account now asks about the report, by each line's identity and by its text.

**What failed.** Keeping only each line's first place within reduction passed the first script, and was undone. It mended none of three histories of the account, in which the repeat is mostly a copy.
It also failed `the_parts_of_a_view_agree`: a side must differ from its base by just its hunks. Decisions find the lines that wait by those copies, so the repeat is left out only where a side is shown.

**Test.** `side-shows-a-line-once-that-a-merge-has-moved.py` and `lost-decisions-side-shows-a-line-once.py`, in `checks/bugs/tests/decisions`.
