# Without the first node, two imports write a commit twice

Area: Git

**Found by** reading [the fix for two machines](imports-from-two-machines-write-each-commit-once.md).

**Cause.** Batches met at the cluster's first node. Without it, each region checked its own, and neither saw the other's that was in flight.

**Fix.** They meet at the first node in reach, [as tags do](one-tag-wins-while-the-first-node-is-down.md).

**Test.** `checks/bugs/tests/git/imports-without-the-first-node-write-each-commit-once.py`.

**Cost.** One more hop for each batch.
