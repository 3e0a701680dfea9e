# A repeat fails after a fault that follows the acknowledgement

Area: Clients

**Found by** a tester who checked clients' records. `close` and `protect --off` took effect and exited with 75, and their repeats with 1.

**Cause.** They read something after their operation has left the outbox. So does a repeated undo.

**Fix.** `Client::finish` runs such a rest, and puts the operation back if its caller is told to try again.

**Test.** `checks/bugs/tests/clients/repeat-succeeds-after-a-fault-that-follows-the-acknowledgement.py`.

**Cost.** None.
