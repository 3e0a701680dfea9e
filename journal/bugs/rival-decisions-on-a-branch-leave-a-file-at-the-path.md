# Two decisions over a path delete both files

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. One kept the waiting file while the other dropped it. Both landed.

**Cause.** Each deletes only the other's file, so they had nothing to clash over.

**Fix.** Such a delete names the files that it spares in `after`, and is stuck if an earlier work has ousted one of them. Stored work names none, so it is laid as before. An idle rename of the spared file would have opened a conflict, but only with both files gone.

**Test.** `checks/bugs/tests/branches/rival-decisions-on-a-branch-leave-a-file-at-the-path.py`.

**Cost.** None.
