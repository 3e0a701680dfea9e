# `accept-loss` missed a lost rule that only a leaf knew

Area: Backups

**Found by** a tester of the operator's tools. The seats were put back from snapshots, and afterwards an unreviewed land in the path succeeded.

**Cause.** The command asked one node for the rules.

**Fix.** It asks every node, and takes all rules but those that another node has a successor of. A node that is behind may name a rule that has been ended, so one whose operation is still saved is not made again.

**Test.** `checks/bugs/tests/backups/lost-rule-that-one-node-knows-is-made-again.py`

**Cost.** One call to each node.
