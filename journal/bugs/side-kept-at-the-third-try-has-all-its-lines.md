# A side that is kept at the third try has all its lines

Area: Decisions

**Found by** a review of the design. After two undone decisions, keeping a side left out a line that the side showed.

**Cause.** A decision spends the gaps around a line that comes back, so that two cannot both bring it. It did so by writing the lines between them again, as copies. That widened later sides, and a late entry that hung on an old line landed below all the copies.

**Fix.** Each such gap is spent by an empty hunk. Past 1,024 gaps in one edit, the lines are still written again.

Doing so only for the 64 lines around a copied line left a misplaced entry in the random histories, so it is done for every caller.

**Test.** `checks/bugs/tests/decisions/side-kept-at-the-third-try-has-all-its-lines.py`, and `merge-by-hand-leaves-a-late-entry-in-its-place.py`.

**Cost.** Such a decision has more hunks.
