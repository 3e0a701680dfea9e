# Keeping a displaced undo and redo of a move loses no line

Area: Decisions

**Found by** a review of the design. Keeping all of a held undo and redo of a move lost the line.

**Cause.** The redo's removal counted. Its other half was in both its base and its side, so nothing put that in.

**Fix.** A line that an edit only moves back to where its base has it is not taken for removed.

**Test.** `checks/bugs/tests/decisions/keeping-a-displaced-undo-and-redo-of-a-move-loses-no-line.py`.

**Cost.** None.
