# A stale edit displaced later ones on a branch

Area: Branches and review

**Found by** a tester of branches. An edit from a read five seconds old pushed three landed edits into a conflict.

**Cause.** A work took its number and its base from the branch as its session had last read it, and no node checked either. Works are laid by number, so the stalest went first.

**Fix.** The client reads the branch again before it signs. Work that is signed and only sent later still keeps its early number, and can go first.

**Test.** `checks/bugs/tests/branches/stale-edit-displaces-nothing-on-a-branch.py`

**Cost.** One more call for each land on a branch.
