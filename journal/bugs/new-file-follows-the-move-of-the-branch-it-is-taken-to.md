# A new file follows the move of the branch that it is taken to

Area: Working copies

**Found by** a tester of the fixes. A switch to a branch that had moved `src` left an unlanded `src/new.py` behind, in silence.

**Cause.** An earlier fix asked the tree that the copy leaves which moves it had seen. That tree was then also asked whether the move was taken back, and there it always looks so.

**Fix.** The second question goes to the tree that the copy joins. With only that, a switch back left the file in `lib`, so it now also returns with its directory.

**Test.** `checks/bugs/tests/copies/new-file-follows-the-move-of-the-branch-it-is-taken-to.py`.

**Cost.** None.
