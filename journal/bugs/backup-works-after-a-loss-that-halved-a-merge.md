# Backups work after a loss that halved a merge

Area: Backups

**Found by** a tester of the operator's tools. A loss took a merge's `Publish` and spared its attempt. Exports, tags and `verify` then failed for good.

**Cause.** They wait for each pending attempt that has a condition, and nodes end none from before a loss unless a rival waits for it.

**Fix.** They do not wait for an attempt that is older than an accepted loss. No witness will publish it.

**Test.** `checks/bugs/tests/backups/backup-works-after-a-loss-that-halved-a-merge.py`.

**Cost.** None. The merge stays a `pending_change` until someone decides it.
