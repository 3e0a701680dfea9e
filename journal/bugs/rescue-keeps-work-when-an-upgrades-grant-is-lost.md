# A rescue keeps later work when an upgrade's grant is lost

Area: Backups

**Found by** reading the fix of [its relative](rescue-keeps-work-after-a-held-edit.md). If a loss took the grant that `cluster upgrade` had made for the nodes, `accept-loss` gave up each later hold and void, the held edits, and all that followed them.

**Cause.** Nodes had a spare copy only of the grant that is signed when a cluster is made.

**Fix.** Each node copies the grant in force to its file `grants`, with each raise of the level and the operations that those need. A first version took the raise for a parent of the grant, which it is not. The rescue asks every node for those, saves the raises again, and a grant only for a child. That replaces the special case for the first grant. Signing the holds anew was rejected: they would get other ids, and their children would still be lost.

**Test.** `checks/bugs/tests/backups/rescue-keeps-work-when-an-upgrades-grant-is-lost.py`.

**Cost.** A new call, `KeptGrants`, and a small file on each node. If every node that answers has a new disk, there is no copy, and such work is listed as given up.
