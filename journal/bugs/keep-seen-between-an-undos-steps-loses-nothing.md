# A keep that was seen between an undo's steps loses nothing

Area: Decisions

Found by the history check, once its excuse for this was taken out. Someone read a conflict while an undo had held a line again and not yet removed
it, and later kept the tree. The line was in no file and no conflict.

**Cause.** The stale decision was made again. That asked whether it now removed more lines, and not whether it dropped more.

**Fix.** It asks both, and otherwise comes too late.

**Test.** `checks/bugs/tests/decisions/keep-seen-between-an-undos-steps-loses-nothing.py`.

**On the way.** The earlier fix covered only a decision that also arrives between the steps. In a conflict too crowded for one read the lines are not
counted, so there the question is not asked.

**Cost.** None.
