# A late drop is refused though it displaces nothing

Area: Branches and review

**Found by** a tester of branches. On a branch, a decision to drop a held edit was refused when it was sent late, as the contested line had changed.

**Cause.** By reading: `displaces` counts every edit that a work gives up, even one that was held and so in no tree.

**Fix.** The check predicted what laying would do, and had been mended for three cases already. It is gone. The node lays the branch with and without the late change, and refuses that if an edit becomes stuck or a file loses its path. It does the same without the newer work, since whatever is displaced there was meant, as by a redo. With no newer work, nothing is laid.

**Test.** `checks/bugs/tests/branches/late-drop-that-displaces-nothing-is-taken.py`.

**Cost.** For late work on a branch that has newer work, a node reads the files that both change, and those that the branch deletes, within the budget of a merge.
