# A later admin can take over a rescue

Area: Backups

**Found by** a tester of the operator's tools. An admin who was granted after the lost pack could not finish an interrupted `accept-loss`.

**Cause.** [The earlier fix](later-admin-can-accept-a-loss.md) stood in for the missing grant only of the admin who had begun.

**Fix.** It does so for every admin that the layout names.

**Test.** `backups/later-admin-can-take-over-a-rescue.py`.

**Cost.** None.
