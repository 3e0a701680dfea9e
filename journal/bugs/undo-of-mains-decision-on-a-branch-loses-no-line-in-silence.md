# Undoing main's decision on a branch names nobody

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. The kept lines went, and no result said so.

**Cause.** The undo only compared the files before and after the decision.

**Fix.** If kept lines would go, the undo is refused unless it names paths. It cannot be refused outright, as nothing else takes a kept edit back in a protected path. With paths, it names the settled edits under `left`, and the authors of kept lines under `dropped`. No conflict opens, since a merge can leave none.

**Test.** `checks/bugs/tests/branches/undo-of-mains-decision-on-a-branch-loses-no-line-in-silence.py`.

**Cost.** None.
