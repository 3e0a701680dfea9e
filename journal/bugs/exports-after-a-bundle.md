# Exports after `bundle import`

Area: Git

Found by a tester of the operator's tools. In a copy that had caught up from a bundle, an export was imported as a new commit, and undone work came
back.

**Cause.** An export was known by the packs that its token names, and the copy has the same operations in other packs.

**Fix.** It is also known by the operations that its trailers name, for which a whole export now has `Ogv-Last-Op`. Its files are then found by their
paths. A whole export of an earlier release names none, and is still imported as a commit, which is also right if the cluster has lost that work.

**Cost.** One more read for each export.

**Test.** [`git-import-after-a-bundle-knows-exports.py`](../../checks/bugs/tests/backups/git-import-after-a-bundle-knows-exports.py).
