# A refused land moved its copy to another branch

Area: Working copies

**Found by** a tester of working copies. After `land --branch main` was refused, the next plain land put unfinished work in main.

**Cause.** The copy joins the other branch before it drafts the land, and stayed there whatever came of that.

**Fix.** A land that fails puts the copy back, unless some of it is saved or is kept to be sent again. A land that takes the copy to main says so.

**Test.** `checks/bugs/tests/copies/refused-land-leaves-the-copy-on-its-branch.py`

**Cost.** None.
