# Of two regions, only one writes in a cut

Area: Whole changes

**Found by** a tester of clusters. With `global` placement in two regions, both sides of a cut took edits, and stale ones displaced landed work at the heal.

**Cause.** Each side had most seats of one group, and a node that could not hear every group was content with any one.

**Fix.** Such a node must also reach most regions, or half with the one that has most seats of the first group. Otherwise it refuses the edit, retryably.

**Tests.** `checks/bugs/tests/whole/two-global-regions-displace-nothing-in-a-cut.py`, and a story in the simulator's `stories/late.rs`.

**Cost.** Availability. A region cannot tell a cut from the other's death, so a cluster of two regions and several groups that loses its first takes no edits until that is back or replaced.
Three regions lose nothing. Broken links that split each region in two can still leave two sides that write.
