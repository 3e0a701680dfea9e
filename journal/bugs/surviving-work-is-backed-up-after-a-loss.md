# Surviving work is backed up after a loss

Area: Backups

**Found by** a tester of the operator's tools. The backup that the manual advised before `accept-loss` could not be made if a view had the lost packs.

**Cause.** It took its token from `digest`, which answers at the view's cut.

**Fix.** That step is gone. Accepting a loss removes nothing from any disk, and [saves again](accept-loss-spares-later-sound-work.md) all that can be, so the backup is
taken afterwards.

**Test.** `checks/bugs/tests/backups/surviving-work-is-backed-up-after-a-loss.py`.

The finder's script followed the old step. It now follows the new ones, and also restores the backup and compares its tree.

**Cost.** No backup can be made until the loss is accepted, if the views have the lost packs.
