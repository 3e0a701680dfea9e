# A landed change waits for its rescue

Area: Backups

**Found by** a tester of the fixes to backups and claims. `accept-loss` was interrupted after its vote. A landed change whose `Publish` had yet to be saved again was
voided meanwhile.

**Cause.** Its claim looked like that of a driver that had died.

**Fix.** In a cluster that has accepted a loss, the claims that a view has when the loss is accepted, or when it is opened, are voided only if someone waits for them.

**Test.** `checks/bugs/tests/backups/landed-change-waits-for-its-rescue.py`.

**Cost.** There, a dead claim from before a restart stays pending until a rival comes. A rival that comes before the rescue still voids the change.
