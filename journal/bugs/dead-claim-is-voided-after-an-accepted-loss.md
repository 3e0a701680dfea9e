# A dead claim is voided after an accepted loss

Area: Whole changes

**Found by** a tester of clusters. In a cluster that had ever accepted a loss, a claim that a crash interrupted stayed pending.

**Cause.** To [spare changes that await their rescue](landed-change-waits-for-its-rescue.md), a node left alone every claim that its view had when it was opened, at each start.

**Fix.** A node notes one complete cut for each loss, in its file `before-loss`, and spares only the claims in that. It does so before it answers a rescue, or else within a round.

**Test.** `checks/bugs/tests/whole/dead-claim-is-voided-after-an-accepted-loss.py`.

**Cost.** One small file. A node that has lost it, or was down at the time, notes a later cut, and so spares more than it need.
