# A late file follows a branch's moves, whatever the clocks say

Area: Branches and review

**Found by** a tester of clocks and partitions. The clock was set back between two moves of a directory on a branch, and a late file followed only the first.

**Cause.** Stamps order notes, and only main raised a move's stamp above those of its files' names.

**Fix.** A work that leaves a note does so too.

**Test.** `checks/bugs/tests/branches/late-file-follows-a-branchs-moves-whatever-the-clocks-say.py`.

**Cost.** As on main, such a move is refused if its key ends before the raised stamp.
