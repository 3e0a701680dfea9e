# A rescue keeps a void

Area: Backups

**Found by** a tester of the fixes to the cluster. The pack with the nodes' grant was lost. `accept-loss` saved a voided change again without its `Void`, and it displaced a landed edit.

**Cause.** The `Void` was given up for want of its author, while the claim and its `Publish` needed nothing lost.

**Fix.** [The nodes save their grant again](rescue-keeps-work-after-a-held-edit.md), so the `Void` is saved too.

**Test.** `checks/bugs/tests/backups/rescue-keeps-a-void.py`.

**Cost.** None of its own.
