# Revoking a sponsor's agents passes over expired ones

Area: Keys

**Found by** a tester of the operator's tools. An agent was between two short grants when all of its sponsor's agents were revoked. The next renewal put it back to work.

**Cause.** The command listed only grants that were in force, since a sponsor may have [a million expired ones](../a-million-keys.md).

**Fix.** It stops those in force first, as fast as before, and then revokes the expired ones. That is one operation for each, once, and a list of them all, which takes 8 s for a million. The burst was not measured at that size.
One operation that revokes all that a sponsor has granted so far would be cheaper, but is a new kind of operation, and was not built.

**Test.** [`revoking-a-sponsors-agents-stops-an-expired-one.py`](../../checks/bugs/tests/keys/revoking-a-sponsors-agents-stops-an-expired-one.py).
