# A new file follows main's move and then its branch's

Area: Branches and review

**Found by** a tester of branches. Main moved a directory into one that a branch had moved, and the branch's new file stopped half way.

**Cause.** Moves were chained by stamp, but a branch's own come after all of main's.

**Fix.** After a move of main, a file follows any of the branch's that it has not followed yet.

**Test.** `checks/bugs/tests/branches/new-file-follows-mains-move-and-then-its-branchs.py`.

**Cost.** A move that 0.4.0 signed is laid as before. See [the rules of old work](../rules-of-old-work.md).
