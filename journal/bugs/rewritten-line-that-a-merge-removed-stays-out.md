# A rewritten line that a merge removed stays out

Area: Undo

**Found by** a reading of an earlier fix. A merge by hand removed a third author's line beside the contested one. Undoing the held edit brought it back.

**Cause.** The trace named one rival of each held edit, so [that fix](line-that-a-merge-removed-beside-a-kept-one-stays-out.md) took every traced rewrite for a rival.

**Fix.** The trace names them all. If the decision found their lines as they were written, no other edit counts as one. If others had rewritten or removed those, or a rival only removed lines, the wider rule stays: the trace may lack an edit between, and to guess the other way would lose a line. A line is then exempt if the trace shows its whole descent, and no contender has touched any of that (`line-that-a-merge-removed-beside-a-rewritten-rival-stays-out.py`).

**Test.** `checks/bugs/tests/undo/rewritten-line-that-a-merge-removed-stays-out.py`.

**Cost.** The trace changes on the wire.
