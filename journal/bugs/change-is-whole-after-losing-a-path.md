# A change is whole after losing a path

Area: Whole changes

**Found by** a tester of clusters. After a `regional` heal, a change whose new path was taken, or whose file was deleted, stayed in the tree in part.

**Cause.** Only contests for lines and names were looked at, and a lost path gives no notice.

**Fix.** The [sweep](change-is-whole-after-a-missed-notice.md) voids the loser if neither `Publish` was tried on a cut with the other. That tells a heal from a decision
that knowingly takes a path.

**Test.** `checks/bugs/tests/whole/change-is-whole-after-losing-a-path.py`.

**Cost.** As for the sweep.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
