# A land on a branch tells of a kept land on main

Area: Working copies

**Found by** a tester of working copies. After Ctrl-C, `land --branch` sent the kept land to main, and said only `Landed`.

**Cause.** It sent the kept land first, and then found nothing to land on the branch.

**Fix.** It fails, says where the earlier land is saved, and names the undo.

**Test.** `checks/bugs/tests/copies/land-on-a-branch-tells-of-a-kept-land-on-main.py`.

**Cost.** Other changes need a second `land`.
