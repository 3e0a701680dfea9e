# A cluster recovers from the revocation of its nodes' key

Area: Keys

Found by a tester of clusters. After `key revoke cluster`, no stale edit could ever be saved, and `cluster upgrade` mended nothing.

**Cause.** The nodes had one key, fixed by the cluster's secret.

**Fix.** Nodes refuse to revoke their own key. If an import or an earlier release has done so, they go on to the next key of a chain that is derived from the
secret, and `cluster upgrade` grants that.

**Test.** [`cluster-recovers-from-its-revoked-key.py`](../../checks/bugs/tests/keys/cluster-recovers-from-its-revoked-key.py).

**Cost.** None.
