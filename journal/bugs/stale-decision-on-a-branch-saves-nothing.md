# A stale decision on a branch is saved

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. It waited in place of the held edit, and named lines that it had not removed.

**Cause.** Only a keep of the tree's side compared the contested lines with those that were listed.

**Fix.** Every decision but a drop does.

**Test.** `checks/bugs/tests/branches/stale-decision-on-a-branch-saves-nothing.py`.

**Cost.** It is an error, where main gives a result that is not `saved`.
