# A drop that races a keep is called landed

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. The edit was in the tree all the same. So it was after an undo that raced a keep.

**Cause.** Any number of works may give up one edit.

**Fix.** A node refuses a work that gives up an edit which unseen work has given up too, unless both only drop it.

**Test.** `checks/bugs/tests/branches/undo-that-races-a-keep-on-a-branch-is-no-success.py`.

**Cost.** The node reads the branch for a decision that has missed other work.
