# Following a restore keeps an unconfirmed land

Area: Backups

**Found by** a tester of the operator's tools. `sync --restored` failed on a kept land of several files and forgot it. Landed again, its lines were doubled.

**Cause.** The kept change has a token of its own, which still named the old cluster.

**Fix.** That token is converted with the others.

**Test.** `checks/bugs/tests/backups/sync-restored-keeps-an-unconfirmed-land.py`.

**Cost.** None.
