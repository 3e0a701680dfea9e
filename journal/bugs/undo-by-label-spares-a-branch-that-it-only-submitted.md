# An undo by label spares a branch that its run only submitted

Area: Branches and review

**Found by** a tester of branches. `undo --label` took another author's branch out of main.

**Cause.** A merge has its submitter's labels, and merges were left out only for `--author`.

**Fix.** They are left out for labels too. Merged work is still found by its own labels. As `log --label` lists the merge, the result names its branch under `left`.

**Test.** `checks/bugs/tests/branches/undo-by-label-spares-a-branch-that-it-only-submitted.py`.

**Cost.** None.
