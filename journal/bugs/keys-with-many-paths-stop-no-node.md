# Keys with many paths stop no node

Area: Crashes and limits

Found by a tester of limits. 1,000 keys with 256 long paths each aborted a node of 1 GiB. With 2 GiB, listing 2,000 did.

**Cause.** The cache of grants and a page of keys were bounded by counts, as were uncommitted rows, and one grant could have 1 MiB.

**Fix.** All three are bounded by bytes, so a node that has such keys serves. A new key's paths may have 64 KiB together, and a new rule's 256 KiB, since some checks need all grants of a key at once.

**Test.** [`keys-with-many-paths-stop-no-node.py`](../../checks/bugs/tests/limits/keys-with-many-paths-stop-no-node.py).

**Cost.** Such a grant is now refused.
