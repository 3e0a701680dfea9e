# An import from a restored copy can be mended

Area: Keys

Found by a tester of the operator's tools. Importing from a restored copy brought its revocation of the first cluster's node key. No stale edit could be saved
there again.

**Cause.** The nodes had no other key.

**Fix.** `cluster upgrade`, which the alarm names, now [grants them the next one](cluster-recovers-from-its-revoked-key.md).

**Test.** [`import-from-a-copy-spares-the-nodes-key.py`](../../checks/bugs/tests/keys/import-from-a-copy-spares-the-nodes-key.py).

**Cost.** Between the import and that command, stale edits are refused retryably.
