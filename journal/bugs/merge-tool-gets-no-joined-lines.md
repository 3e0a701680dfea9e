# A merge tool gets no joined lines

Area: Decisions

**Found by** a tester of the fixes to decisions, as a regression. In a file with no final newline whose last lines had been reordered, a tool was given two lines as one, and that landed.

**Cause.** A held edit's lines are put in the tree's order for a tool, and the unfinished one went above another.

**Fix.** A stretch with such a line keeps its own order, as before. A tool that keeps both sides can repeat moved lines there.

**Test.** [`merge-tool-gets-no-joined-lines.py`](../../checks/bugs/tests/decisions/merge-tool-gets-no-joined-lines.py).

**Cost.** None.
