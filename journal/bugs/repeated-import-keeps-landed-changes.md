# A repeated import keeps landed changes

Area: Backups

**Found by** a tester of the operator's tools. An import was killed and run again. It ended with status 0, and with landed changes out of the tree.

**Cause.** A batch ended between a claim and its `Publish`, and the copy's nodes voided the claim after 2 s.

**Fix.** Imported operations get packs of their own, each after an empty pack. That mark is as durable as they are. A claim in such a pack is voided only once someone
waits for it.

**Test.** `checks/bugs/tests/backups/repeated-import-keeps-landed-changes.py`.

Other marks were considered. A stamp cannot tell an import from a change that was signed long ago. A note in the layout needs a vote for each import. A pack that rests on
its own stream would change the heights by which views order packs. If a disk stalls between the mark and its pack, the next live pack is taken for imported.

**Cost.** Two syncs for each imported pack. Imports are sealed only by seats. A node asks a holder once about each idle claim, and a wait for a rival tells the claim's
node every 400 ms. Not measured.
