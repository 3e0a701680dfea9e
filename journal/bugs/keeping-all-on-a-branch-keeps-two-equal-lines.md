# Keeping all on a branch keeps one of two equal lines

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. The result did not say so.

**Cause.** Two sides with the same text counted as one for every kind of decision.

**Fix.** They no longer do if all are kept. The very same line, as after a pick, is still there once.

**Test.** `checks/bugs/tests/branches/keeping-all-on-a-branch-keeps-two-equal-lines.py`.

**Cost.** None.
