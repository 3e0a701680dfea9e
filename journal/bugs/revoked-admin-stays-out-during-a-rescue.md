# A revoked admin stays out during a rescue

Area: Backups

**Found by** a tester of the fixes to the rescue. An admin who was revoked after the lost pack ran `accept-loss --reopen` during the rescue, and revoked the real admin.

**Cause.** Any admin of the view could take over, and the view then lacked that revocation.

**Fix.** The layout that closes the cluster names the admins at the vote, and only they may take over. The command also refuses before the vote if a node is of version 0.2, which would stay open.

**Test.** `checks/bugs/tests/backups/revoked-admin-stays-out-during-a-rescue.py`.

**Cost.** Those keys stay in the layout, at 65 bytes each.
