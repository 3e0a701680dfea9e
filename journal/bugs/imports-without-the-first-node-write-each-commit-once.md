# Without the first node, two imports write a commit twice

Area: Git

**Found by** reading [the fix for two machines](imports-from-two-machines-write-each-commit-once.md). This is still open.

**Cause.** Batches meet at the cluster's first node. Without it, each region checks its own, and neither sees the other's that is in flight.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/git/imports-without-the-first-node-write-each-commit-once.py`.

**Cost.** None.
