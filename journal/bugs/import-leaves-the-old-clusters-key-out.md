# An import leaves the old cluster's key out

Area: Keys

Found by a tester who followed up other testers' suspicions. After a restore, importing a later backup brought the grant of the old cluster's nodes, whose
secret then read the new repository.

**Cause.** `cluster upgrade` can revoke only the grants that are there when it runs.

**Fix.** Nodes refuse any key of the kind `node` that is not derived from their own secret. An import that leaves several such keys in force also revokes the
others.

**On the way.** The import first tried to revoke every node key, and counted on the nodes to refuse their own. A tester showed that nodes of the last release
do not. It now revokes only those that it brought.

**Test.** [`import-leaves-the-old-clusters-key-out.py`](../../checks/bugs/tests/keys/import-leaves-the-old-clusters-key-out.py).

**Cost.** That import adds a revocation.
