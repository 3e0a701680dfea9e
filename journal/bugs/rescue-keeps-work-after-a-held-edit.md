# A rescue keeps the work after a held edit

Area: Backups

**Found by** a tester of the fixes to the cluster. The pack with the nodes' grant was lost. `accept-loss` gave up a later held edit, and with it landed work that needed nothing lost.

**Cause.** The edit's `Hold` had no author, so [the edit was given up](saved-again-edit-keeps-its-hold.md). Each operation has its session's previous one as a parent.

**Fix.** The nodes still have the grant that was signed ahead. A node saves it again before it hands out given-up packs with operations that need it.

**Test.** `checks/bugs/tests/backups/rescue-keeps-work-after-a-held-edit.py`.

**Cost.** While the nodes have no grant, a node decodes those packs; not measured. A lost grant that `cluster upgrade` made was not brought back this way, so [another](rescue-keeps-work-when-an-upgrades-grant-is-lost.md) has replaced it.
