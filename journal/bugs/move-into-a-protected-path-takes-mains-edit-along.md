# A move into a protected path loses main's edit

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. Keeping the move lost the edit, and keeping all gave the file twice.

**Cause.** Such a move is a delete and a create, and the decision knew only of the delete.

**Fix.** A keep or a merge makes the old file's changes in the new one, and deletes the old. That changes the branch's state, so reviewers see them. Any other decision names the copy under `left`.

**Test.** `checks/bugs/tests/branches/move-into-a-protected-path-takes-mains-edit-along.py`.

**Cost.** None.
