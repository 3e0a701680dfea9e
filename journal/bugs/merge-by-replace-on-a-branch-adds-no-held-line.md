# A merge by `replace` on a branch also adds the held line

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. The two sides only touched.

**Cause.** The held edit was merged into the amended text, and lost only where the two overlapped.

**Fix.** Only what it does [outside the contested stretches](keep-on-a-branch-takes-out-a-rival-beside-it.md) is merged in.

**Test.** `checks/bugs/tests/branches/merge-by-replace-on-a-branch-adds-no-held-line.py`.

**Cost.** None.
