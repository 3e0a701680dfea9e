# A removal just below a change was shown a line too low

Area: Decisions

**Found by** fresh seeds of `random-squashes-bring-back-nothing.py`, once the import held what it used to leave out. A keep doubled a line. We first blamed the keep's guess at moves, but the listing was wrong already, and with no Git.

**Cause.** A side is cut at the lines that it shares with the file. If an edit changed one place and removed lines just after the next line, the gaps that end its two hunks joined in one run of shared lines.
The removal was then put after that whole run. A keep that brought those lines back put them there.

**Fix.** `divide` takes the shared lines after hunks one at a time. Sides are worked out for each read, so nothing that is stored changes.

**Test.** [`removal-just-below-a-change-is-shown-in-its-place.py`](../../checks/bugs/tests/decisions/removal-just-below-a-change-is-shown-in-its-place.py).
