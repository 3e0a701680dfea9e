# Revoking the founder stops no edit

Area: Keys

Found by a tester who recorded clients under faults. After the first admin of a new cluster was revoked, a stale edit could not be saved until `cluster
upgrade`.

**Cause.** That admin had signed the nodes' grant, which is saved only when it is first needed.

**Fix.** A node saves the grant before it takes the revocation of the first admin's key.

**Test.** [`revoking-the-founder-stops-no-edit.py`](../../checks/bugs/tests/keys/revoking-the-founder-stops-no-edit.py).

**Cost.** That revocation may add one operation.
