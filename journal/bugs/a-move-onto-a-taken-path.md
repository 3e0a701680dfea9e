# A move onto a path that the tree has filled

Area: Working copies

Found by a tester of working copies and Git. `sync --merge` never brought a file whose path a local move had taken.

**Cause.** Only untracked files were moved out of the way.

**Fix.** The moved file goes back to its old path with its edits, or beside the new one if that is taken too, and the sync says so.

**Cost.** The changed files are listed twice in such a sync.

**Test.** [`merge-brings-a-taken-path.sh`](../../checks/bugs/tests/copies/merge-brings-a-taken-path.sh).
