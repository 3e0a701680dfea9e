# A widened key publishes its unconfirmed land

Area: Keys

Found by a tester of the fixes to keys and limits. A change to two files was not confirmed, the key was widened, and the next `land` exited with 0 but left the
change held.

**Cause.** Once a wider grant took effect, the client signed the `Publish` under it, and only a claim's own grant may take its steps.

**Fix.** A client goes on with a claim that its key has signed under that claim's grant.

**Test.** [`widened-key-publishes-its-unconfirmed-land.py`](../../checks/bugs/tests/keys/widened-key-publishes-its-unconfirmed-land.py).

**Cost.** None.
