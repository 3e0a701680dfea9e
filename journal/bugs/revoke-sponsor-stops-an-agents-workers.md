# A sponsor is a person

Area: Keys

Found by a tester who followed up other testers' suspicions. `key revoke --sponsor` of an agent said "Revoked 0 agents", exited with 0, and stopped nobody.

**Cause.** Agents are listed under the person at the top, and the name was not checked.

**Fix.** `key revoke --sponsor` and `key list --sponsor` refuse a name that is no person's, and say that revoking an agent also stops those that it granted.

**Test.** [`revoke-sponsor-stops-an-agents-workers.py`](../../checks/bugs/tests/keys/revoke-sponsor-stops-an-agents-workers.py).

**Cost.** None.
