# A stale decision on a branch is saved

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. It waited in place of the held edit, and named lines that it had not removed.

**Cause.** Only a keep of the tree's side compared the contested lines with those that were listed.

**Fix.** Every decision but a drop does. At first that was an error. Now the result is not `saved`, as on main, also if another has closed the conflict first.

**Test.** `checks/bugs/tests/branches/stale-decision-on-a-branch-saves-nothing.py` and `decision-that-comes-too-late-on-a-branch-is-not-saved.py`.

**Cost.** A decision that was signed in time and is sent in a call of its own still gets the node's error.
