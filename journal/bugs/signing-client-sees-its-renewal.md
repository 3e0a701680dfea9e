# A client that signs and sends sees its renewal

Area: Keys

**Found by** a tester of the operator's tools. After a renewal, `send(sign(...))` was refused as expired for ever.

**Cause.** Only `land` and its like looked for a new grant after a refusal.

**Fix.** Sending a signed change does too, so the next is signed under the new grant.

**Test.** `checks/bugs/tests/keys/signing-client-sees-its-renewal.py`.

**Cost.** One call after a `forbidden`.
