# An edit that is passed on is not sealed after a freeze

Area: Whole changes

**Found by** reading what [an earlier fix](edit-from-a-frozen-node-always-gives-way.md) left open. A node that cannot seal hands its edits to a hub. If either froze with one on its way, it was sealed after the wake with no new check, in a pack that need not look late.

**Cause.** Only a node's own packer knew when an edit had been checked.

**Fix.** A node that wakes gives up the writes that it had checked before. A hub works out from a link's rounds when each message was due, and refuses, retryably, the writes of one that was due before its own freeze.

**Test.** `a_hub_that_wakes_seals_no_edit_that_was_handed_to_it_before`, in the simulator's `stories/late.rs`. The sender's half has no test of its own.

**What is left.** A write that the network delays. A link that is silent for 2.5 s is closed, which bounds that.

**Cost.** Such writes are sent again. The wire is unchanged.
