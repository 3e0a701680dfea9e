# A full node follows a retire

Area: The feed and the layout

**Found by** a tester of storage. After `cluster retire`, the `latest` of a node with a full disk stayed incomplete.

**Cause.** It could not save the new layout, and believes no peer that has a newer one.

**Fix.** A node follows a newer layout even if it cannot save it, and the file has [a spare](full-group-can-be-retired.md). Only a node that has saved it counts toward
confirming the change.

**Test.** `checks/bugs/tests/feed/full-node-follows-a-retire.py`.

**Cost.** None.
