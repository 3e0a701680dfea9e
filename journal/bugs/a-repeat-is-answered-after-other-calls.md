# A repeat is answered after other calls have confirmed it

Area: Clients

Found by a tester of clients. A `new_key` was not confirmed, another call sent it, and the repeat was refused because the file existed.

**Cause.** The outbox forgot a change as soon as any call had confirmed it. A repeat through `once` would even have applied twice.

**Fix.** The outbox remembers the last 256 that other calls have confirmed, until their own repeats come.

**Test.** `checks/bugs/tests/clients/repeated-new-key-succeeds.py`.

**Cost.** The memory of those changes.
