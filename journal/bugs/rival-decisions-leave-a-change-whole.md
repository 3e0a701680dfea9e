# Rival decisions leave a change whole

Area: Whole changes

**Found by** the simulator. One side of a cut kept a held change and the other dropped it. Half of it stayed in the tree.

**Cause.** An overruled decision did not count as split.

**Fix.** It does, and is voided whole.

**Test.** `checks/bugs/tests/whole/rival-decisions-leave-a-change-whole.py`.

**Cost.** None.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
