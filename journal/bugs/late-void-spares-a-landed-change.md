# A late void spares a landed change

Area: Whole changes

**Found by** a tester of clusters. A node sealed a `Void` for a paused client's claim, and crashed. The client published. When the node came back, the change left the
tree.

**Cause.** A driver published however long it had been silent.

**Fix.** A driver keeps a lease: each renewal must be saved within 2 s of the last being sent. If that has lapsed, it lists the same edits in a new claim, which no
earlier `Void` can touch.

**Test.** `a_void_that_is_saved_late_takes_out_no_change_that_has_landed`, in `crates/sim/src/stories/claims.rs`.

The lease did not cover a pause just before the `Publish`, a second lapse, a resumed change, a node as driver, a decision or a condition. [A later fix](stalled-publish-meets-no-late-void.md) does.

**Cost.** A lapse costs one more attempt, at most once for a change. Not measured.
