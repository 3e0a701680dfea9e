# `git import` after `bundle import`

Area: Git

Found by a tester of the operator's tools. In a copy that had caught up from a bundle, Git's edit brought a deleted file back, and a clashing edit
became a second file.

**Cause.** Commits and people's later work had come to share a pack, so no cut had the tree of the last commit.

**Fix.** `bundle import` ends a pack wherever the bundle has one that ends with a vouched operation. Copies that were filled earlier stay as they are.

**Cost.** As many packs for imported history as the original has; not measured.

**Test.** [`git-import-after-a-bundle-holds-clashes.py`](../../checks/bugs/tests/backups/git-import-after-a-bundle-holds-clashes.py).
