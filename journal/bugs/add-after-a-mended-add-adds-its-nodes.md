# An add after a mended add adds its nodes

Area: The feed and the layout

**Found by** a tester of the fixes to nodes. An interrupted `cluster add` was finished with `up` and `rebalance`. The next one succeeded, and added nothing.

**Cause.** Only `add` took away [the mark of an unfinished node](interrupted-add-adds-its-nodes-once.md).

**Fix.** The mark does not count for a node that has a share of the files.

**Test.** `checks/bugs/tests/feed/add-after-a-mended-add-adds-its-nodes.py`.

**Cost.** After `up` alone, the next `add --nodes` still only finishes the first.
