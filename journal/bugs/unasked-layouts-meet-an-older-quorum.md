# Unasked layouts meet an older node's quorum

Area: The feed and the layout

**Found by** reading the cost of [the quorum by regions](large-region-can-be-replaced.md). It was not run on mixed versions.

**Cause.** Version 0.2 counts groups, and this one regions. With `regional` placement and unequal regions, a node of each could have its move of shards chosen, on the two sides of a cut.

**Fix.** A change that a node makes unasked needs both quorums. Admins leave the layout alone during an upgrade, as the manual says.

**Test.** `two_small_regions_are_a_quorum_only_for_an_admin`, in `node/src/cluster/ballot.rs`.

**Cost.** While most groups are out of reach, no shards move unasked, as in version 0.2.
