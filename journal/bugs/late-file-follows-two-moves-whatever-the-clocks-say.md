# Late file follows two moves whatever the clocks say

Area: Whole changes

**Found by** a tester of lines. After a clock was set back, a late file followed only the first of two moves.

**Cause.** Stamps order notes.

**Fix.** A directory's move is stamped after the names of the files that it moves.

**Test.** `checks/bugs/tests/decisions/late-file-follows-two-moves-whatever-the-clocks-say.py`.

**Cost.** None.
