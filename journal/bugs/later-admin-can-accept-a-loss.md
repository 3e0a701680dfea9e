# A later admin can accept a loss

Area: Backups

**Found by** a tester of the operator's tools. `accept-loss --yes` gave up the grant of the admin who ran it, and could then save nothing again. The only admin left was a revoked one.

**Cause.** That grant was in a pack that rested on the lost one, and the rescue needs an admin.

**Fix.** While [the cluster is closed](writes-wait-for-the-rescue.md), the key that the layout names has the first admin's rights if it lacks its own.

**Test.** `checks/bugs/tests/backups/later-admin-can-accept-a-loss.py`.

**Cost.** None of its own.
