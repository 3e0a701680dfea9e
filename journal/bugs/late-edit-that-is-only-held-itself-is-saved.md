# A late edit that is only held itself is saved

Area: Branches and review

**Found by** a tester of the fixes to branches. An edit that clashed only with main was refused if its file had any newer work on the branch.

**Cause.** A regression of laying the branch with and without late work. The late change's own stuck edits counted as displaced.

**Fix.** Only the edits of other changes count.

**Test.** `checks/bugs/tests/branches/late-edit-that-is-only-held-itself-is-saved.py`.

**Cost.** None.
