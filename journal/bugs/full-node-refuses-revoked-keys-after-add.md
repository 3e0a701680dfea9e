# A full node refuses revoked keys after an add

Area: The feed and the layout

**Found by** a tester of storage. A revoked key went on writing at a node with a full disk.

**Cause.** Its view had stopped, as it could not save the layout with the new group.

**Fix.** A node follows a newer layout even if it cannot save it, and the file has [a spare](full-group-can-be-retired.md). Only a node that has saved it counts toward
confirming the change.

**Test.** `checks/bugs/tests/feed/full-node-refuses-revoked-keys-after-add.py`.

**Cost.** None.
