# Undoing a line's move on a branch brings back a removed line

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. If someone had moved it on, it was there twice.

**Cause.** The reverse and the later work both removed the line from its new place, which merges cleanly.

**Fix.** A clean merge is refused if it has a line more or less often than the file does, although the change only keeps or moves that line. This holds for picks and `--merge` too.

**Test.** `checks/bugs/tests/branches/undo-of-a-moved-line-on-a-branch-spares-later-work.py`.

**Cost.** None.
