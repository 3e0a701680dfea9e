# A stalled publish meets no late void

Area: Whole changes

**Found by** reading what [the lease](late-void-spares-a-landed-change.md) left open: a client that stalls just before its `Publish`, a resumed change, a decision, or a node as driver.

**Cause.** A node could seal a `Void` and crash. The `Publish` was then admitted elsewhere, and the `Void` was saved when the node came back.

**Fix.** A node tells most seats of every group before it voids, and then looks again. A node that is sent a `Publish` tells most seats of one. A seat warns whichever comes second: the voider waits 2 s,
and the other saves a `Void` ahead of the `Publish`, so the change is held from the start. A claim whose receipt is under 750 ms old cannot have been idle, and skips this. Seats keep the word in memory, so no new operation or level is needed.

**Test.** `a_void_that_is_saved_late_takes_out_no_change_that_has_landed`, in the simulator's `stories/late.rs`. The simulator no longer excuses a split or a displacement by a late `Void`.

**What is left.** Both packs stall, or a seat that was told restarts while the voider is still away. A client's own `Void` is not announced, which matters only if two processes drive one change.

**Cost.** A claim that is slow, or driven by a node, takes one more round trip. A `Void` takes two more, and a call to every seat. Not measured.
