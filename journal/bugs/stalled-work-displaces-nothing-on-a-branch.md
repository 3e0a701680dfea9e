# Stalled work displaces newer work on a branch

Area: Branches and review

**Found by** a tester of the promises. This is still open.

**Cause.** Work is laid by its number. This work was admitted in time, and saved only when a cut healed.

**Fix.** None was found that needs no new kind of act. On main a node puts such an edit on hold, but a `Hold` reaches no branch, and a node may sign no work. Laying by stamps, as main ranks, was considered: but nothing in a work tells one that had missed the stalled edit from a stale one that came after it, so stale edits would displace landed ones again.

**Test.** `checks/bugs/tests/branches/stalled-work-displaces-nothing-on-a-branch.py`.

**Cost.** None.
