# Revoking a sponsor's agents passes over expired ones

Area: Keys

**Found by** a tester of the operator's tools. **Still open.** An agent was between two short grants when all of its sponsor's agents were revoked. The next renewal put it back to work.

**Cause.** The command lists only grants that are in force, since a sponsor may have [a million expired ones](../a-million-keys.md).

**Why it stays.** Revoking those too is a change of one line, but would save a million operations in a burst, from a command for emergencies. It was not built. A revocation of all that a sponsor has granted so far would be one operation, and needs a new feature level.
Whoever can renew the key can also grant a new one, so only revoking that key stops them.

**Test.** [`revoking-a-sponsors-agents-stops-an-expired-one.py`](../../checks/bugs/tests/keys/revoking-a-sponsors-agents-stops-an-expired-one.py).
