# Revoking a sponsor's agents in a cut is no success

Area: Keys

Found by a tester who recorded clients under faults. With a region cut off, `key revoke --sponsor` exited with 0 and missed an agent that was granted there.

**Cause.** It went by an incomplete read.

**Fix.** It revokes the agents that it knows of, then waits for every replica group, and revokes the rest. If a group is out of reach it fails retryably.

**Test.** [`revoke-sponsor-in-a-cut-is-no-success.py`](../../checks/bugs/tests/keys/revoke-sponsor-in-a-cut-is-no-success.py).

**Cost.** One more round to every group.
