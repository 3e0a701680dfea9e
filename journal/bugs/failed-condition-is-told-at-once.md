# A failed condition is told without a hang

Area: Whole changes

**Found by.** A tester of the core, who also saw by reading that a node which passes the call on has the opposite fault.

**How it showed.** If the condition of `if_unchanged` failed at a `Publish` that had been hedged, the land hung for its whole timeout and kept its claim alive. Version 0.2.0 did not do that.

**Cause.** The client believed no `Stale` once it had sent two copies, and asked again. That suits an edit, whose repeat is held, but every copy of a `Publish` is stale. A node that passed the call on to several others gave the first `Stale` as certain, and so did a node's own client after a retry.

**Fix.** Whoever may have sent another copy takes the files out of the answer. A driver withdraws its claim only if the answer names files and no earlier run can have sent a `Publish`. Otherwise it stops renewing, and reports how the claim ends: by another copy's `Publish`, or by a node's `Void`, after which it withdraws the claim. Counting down for each refused copy would not do, as one may never answer.

**Test.** `whole/failed-condition-is-told-at-once.py`. A `Stale` that is passed on while another node saves the `Publish` was not reproduced on real processes.

**Cost.** In the doubtful case the answer, and rivals for the same lines, wait for the 2 s after which a claim is idle. The wire is unchanged.
