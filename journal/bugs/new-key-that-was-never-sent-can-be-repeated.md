# A new key that was never sent cannot be made again

Area: Keys

**Found by** a tester who checked clients' records. `key new` exited with 75, and every repeat found its file in the way.

**Cause.** The file was kept after any retryable error, also one from before the grant was signed.

**Fix.** It stays only while its grant is in the outbox.

**Test.** `checks/bugs/tests/keys/new-key-that-was-never-sent-can-be-repeated.py`.

**Cost.** None.
