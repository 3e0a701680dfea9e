# A rescue is whole beside a cut-off node

Area: Backups

**Found by** a tester of the operator's tools. While some nodes were cut off from the rest, `accept-loss --yes` could succeed without saving again or listing any later work.

**Cause.** It asked one node what the stores hold, and any node what is in the tree. One that had not heard of the vote still had all of it.

**Fix.** The rescue reads exactly at the token of the first answer, which comes from a node that has heard every group. It begins again if that cut has a pack which is given up.

**Test.** `backups/rescue-is-whole-beside-a-cut-off-node.py`.

**Cost.** None.
