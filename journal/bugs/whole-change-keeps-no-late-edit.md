# A change to several files kept a late edit in the tree

Area: Whole changes

**Found by** reading the code. A stalled edit is in the tree for about a round trip before it is held. If a change to several files was built on it in that moment, the work that it had displaced stayed in a conflict.

**Cause.** A published change cannot be held in one of its files, and it keeps what it is built on. Its driver did not wait for the `Hold`.

**Fix.** A driver whose view may have a late pack first asks the nodes of the change's files for their holds. Its trial then finds the change stale.

**Test.** `a_change_to_several_files_keeps_no_late_edit_in_the_tree`, in `crates/sim/src/stories/late.rs`, tells the story, but passes without the fix too. So no test has shown this bug, or that the fix ends it.

**Cost.** For 5 s after a late pack, a change to several files takes a round trip to the farthest region more. It waits for at most 1.5 s, so a `Hold` that itself stalls for longer still comes too late.
