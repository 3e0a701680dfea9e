# A drop that races a keep is called landed

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. The edit was in the tree all the same. So it was after an undo that raced a keep.

**Cause.** Any number of works may give up one edit.

**Fix.** A node refuses a work that gives up an edit which unseen work has given up too, unless both only drop it.

**Still open** if two nodes take the two before either has heard of the other (`drop-in-a-cut-off-region-meets-a-keep-on-its-branch.py`). No line is lost then. A rule of laying could make the later one stuck, but a stuck drop has no side to show or keep, so that was not built.

**Test.** `checks/bugs/tests/branches/undo-that-races-a-keep-on-a-branch-is-no-success.py`.

**Cost.** The node reads the branch for a decision that has missed other work.
