# One of two rivals survives a heal

Area: Whole changes

**Found by** a tester of the core. Two changes to the same two files met at a `regional` heal. Each won one file, and both were voided.

**Cause.** Rank goes by depth in each file, and a node voided each file's loser.

**Fix.** If the winner of a file is younger than the oldest loser, and has lost another file, the node voids the winner and looks again. To wait for the other file's node instead could go round in a circle.

**Test.** `checks/bugs/tests/whole/one-of-two-rivals-survives-a-heal.py`.

**Cost.** One read of the winner's outcome. If one loses lines and the other a path, both still go.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
