# A pick places a work's files by main's directories

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. A branch moved `src` away and started another. Picked in order, the new file went after the old directory.

**Cause.** A new file follows its neighbours, which were listed in the branch's base.

**Fix.** They are listed in the branch as it was before that work, if it had renamed anything. The base still stands in for a branch that has no tree, as a pick is the way out of one.

**Test.** `checks/bugs/tests/branches/pick-of-a-work-places-files-by-its-own-branch.py`.

**Cost.** One more read of the branch.
