# Stalled work displaces newer work on a branch

Area: Branches and review

**Found by** a tester of the promises. This is still open.

**Cause.** Work is laid by its number. This work was admitted in time, and saved only when a cut healed.

**Fix.** None was found that needs no new kind of act. On main a node puts such an edit on hold, but a `Hold` reaches no branch, and a node may sign no work. Laying by stamps, as main ranks, was considered: but nothing in a work tells one that had missed the stalled edit from a stale one that came after it, so stale edits would displace landed ones again.

A mark in a work, that its signer knew of no rival, was worked through but not built. It would tell a stale edit from a fresh one. But if the older work is saved at once and the newer is signed at a node that is cut off, the two works are just the same as here, and the other must win. Only the log tells these apart, and its order changes with an import, while a tag's tree may not. So it needs an act that a node signs.

**Test.** `checks/bugs/tests/branches/stalled-work-displaces-nothing-on-a-branch.py`.

**Cost.** None.
