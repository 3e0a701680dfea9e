# A revoked key stays out during a rescue

Area: Backups

**Found by** a tester of the operator's tools. A key that was revoked after a lost pack read and wrote while `accept-loss --yes` ran.

**Cause.** Its revocation was given up with its pack, and the cluster was open before that was saved again.

**Fix.** [The cluster stays closed](writes-wait-for-the-rescue.md) until the rescue has ended.

**Test.** `checks/bugs/tests/backups/revoked-key-stays-out-during-a-rescue.py`.

**Cost.** None of its own. The first fix still let in [a revoked admin](revoked-admin-stays-out-during-a-rescue.md).
