# The drop of a moved file leaves its rival in the tree

Area: Branches and review

**Found by** a tester of the promises, as a regression. On a branch, the dropped file took the path, and pushed out the one that was kept.

**Cause.** The drop gave up only the file's rename. It then followed its directory's note to the same path, and ranked by its older creation.

**Fix.** The decision lays the branch without the rename, where it used to predict that. If the file would then have no path, or push another out, it is dropped whole. A first version renamed it to its old path to wait there, but each further drop only sent it to the other path.

**Test.** `checks/bugs/tests/branches/drop-of-a-moved-file-leaves-its-rival-in-the-tree.py`, and `drop-of-a-move-evicts-no-file-at-the-old-path.py` beside it.

**Cost.** The branch's names are laid once more.
