# An import brings many revocations

Area: Backups

**Found by** a tester of the operator's tools. An import with over 4,096 revocations brought none of them.

**Cause.** They were held back, and sent in one call.

**Fix.** They [go in their turn](stopped-import-keeps-revocations.md), in ordinary batches.

**Test.** `checks/bugs/tests/backups/import-brings-many-revocations.py`.

**Cost.** None.
