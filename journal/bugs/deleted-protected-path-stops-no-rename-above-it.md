# A branch was refused for moving a protected path that it had deleted

Area: Branches and review

**Found by** a reviewer of the gate. The branch deleted `lib/legacy`, and then renamed `lib`.

**Cause.** Every deleted file beneath a moved directory was taken for one that the move creates anew.

**Fix.** That holds only if the branch puts a file within the protected path's new place.

**Test.** `checks/bugs/tests/branches/deleted-protected-path-stops-no-rename-above-it.py`

**Cost.** None.
