# A late drop is refused though it displaces nothing

Area: Branches and review

**Found by** a tester of branches. On a branch, a decision to drop a held edit was refused when it was sent late, as the contested line had changed.

**Cause.** By reading: `displaces` counts every edit that a work gives up, even one that was held and so in no tree.

**Fix.** None yet. To know which edits are held takes the branch's base, which that check lacks. The refusal loses nothing, and the decision can be made again.

**Test.** `checks/bugs/tests/branches/late-drop-that-displaces-nothing-is-taken.py`.

**Cost.** None.
