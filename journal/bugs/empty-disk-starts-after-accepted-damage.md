# An empty disk starts after accepted damage

Area: Backups

**Found by** a tester of the fixes to backups and claims. After a damaged pack had been given up, a seat with a new disk stayed `starting` for ever.

**Cause.** Its peers still claimed that pack, and it waited to copy all that they claimed.

**Fix.** A replica knows the accepted losses. It does not wait for those packs before it votes or vouches, and stops asking for one after some tries.

**Test.** `checks/bugs/tests/backups/empty-disk-starts-after-accepted-damage.py`.

**Cost.** None.
