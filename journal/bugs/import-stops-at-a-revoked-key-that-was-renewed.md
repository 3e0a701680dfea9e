# An import stops at a revoked key that was renewed

Area: Backups

**Found by** a tester of the operator's tools. A key was revoked in a restored copy and renewed in the original. The import took what it had signed under the new grant.

**Cause.** The command barred only the grants that the cluster had before the import.

**Fix.** It also bars each grant in the bundle whose key, or whose sponsor's, is stopped here.

**Test.** `backups/import-stops-at-a-revoked-key-that-was-renewed.py`.

**Cost.** The bundle's new grants are in memory during the import.
