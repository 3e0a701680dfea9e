# A late edit displaces a decision on a branch

Area: Branches and review

**Found by** a tester of the fixes to branches. A land that was sent two seconds late pushed a confirmed keep into a conflict.

**Cause.** Since `d3bf1a54`, a file counted as having no newer work if it had as many edits as before. A decision settles one edit and adds one.

**Fix.** The edits' ids are compared.

**Test.** `checks/bugs/tests/branches/late-edit-on-a-branch-displaces-no-decision.py`.

**Cost.** None.
