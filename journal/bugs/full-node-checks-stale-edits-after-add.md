# A full node checks stale edits after an add

Area: The feed and the layout

**Found by** a tester of storage. A node with a full disk never learnt of a new group. It showed `ready`, and checked edits against a view that had stopped.

**Cause.** It took a layout only after writing it.

**Fix.** A node follows a newer layout even if it cannot save it, and the file has [a spare](full-group-can-be-retired.md). Only a node that has saved it counts toward
confirming the change.

**Test.** `checks/bugs/tests/feed/full-node-checks-stale-edits-after-add.py`.

**Cost.** None.
