# A backup brings back a revoked agent's lost work

Area: Backups

**Found by** a tester of the operator's tools. After `accept-loss`, the import of a backup stopped at the work of an agent that had been revoked since. Its hint could not be followed.

**Cause.** The bar on revoked keys is for work that another cluster has taken. This cluster had taken that work itself, while the key was in force.

**Fix.** Packs of the cluster's own streams pass the bar, if it has given any up.

**Test.** `backups/backup-brings-back-a-revoked-agents-lost-work.py`.

**Cost.** One more call in an import after a loss.
