# A landed change can be sent again

Area: Whole changes

**Found by** a tester of the clients. Sent again after its key was revoked, a landed change to two files got a final error. A key that was revoked half-way was not told
that its change was held.

**Cause.** The driver read before and after saving, which such a key may not.

**Fix.** Once the claim is acknowledged, the result is `saved`, with no read-back. It is `held`, [since it may be](revoked-sender-is-not-told-landed.md).

**Test.** `checks/bugs/tests/whole/landed-change-can-be-sent-again.py`.

**Cost.** None.
