# A rescue holds no change that clashes with nothing

Area: Backups

**Found by** a tester of the nodes. `accept-loss` voided landed changes although nobody had worked since the loss.

**Cause.** [Holding what an import splits](import-after-a-loss-splits-a-change.md) took an old conflict for a new clash, if it had contenders from before and after the lost pack.

**Fix.** A rescue holds nothing while the cluster is closed. In a later run, only work with a later stamp than all that was given up counts as a rival.

**Test.** `backups/rescue-holds-no-change-that-clashes-with-nothing.py`.

**Cost.** None.
