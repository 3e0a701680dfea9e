# A merge by hand on a branch names no dropped lines

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. `dropped` was empty.

**Cause.** Only whole edits were counted, and a merge was taken to keep them all.

**Fix.** It counts each held line that the merge does not credit.

**Test.** `checks/bugs/tests/branches/merge-by-hand-on-a-branch-names-the-lines-that-it-drops.py`.

**Cost.** None.
