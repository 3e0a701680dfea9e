# A failed merge tool emptied a file on a branch

Area: Branches and review

**Found by** a tester of decisions, whose tool wrote no merge.

**Cause.** A branch took the tool's output without the check that main makes.

**Fix.** Both use `Versions::check_merge`.

**Test.** `checks/bugs/tests/branches/failed-merge-tool-empties-no-file-on-a-branch.py`

**Cost.** None.
