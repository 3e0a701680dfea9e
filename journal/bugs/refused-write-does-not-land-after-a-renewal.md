# A refused write does not land after a renewal

Area: Keys

**Found by** a tester of the nodes. A write was refused for an expired key, and made again after the renewal. A paused node then read an earlier try from its socket, and saved that too.

**Cause.** [A fix](copy-lands-after-a-renewal-while-a-node-is-down.md) had nodes take whatever was signed in time, once its key was renewed. So no refusal for expiry was final.

**Fix.** They take it only while a silent seat may hold a copy, which is when it would not have been refused for good.

**Test.** `keys/refused-write-does-not-land-after-a-renewal.py`, and `what_is_refused_for_an_expired_key_stays_refused_after_a_renewal`. `keys/signed-change-outlives-its-grant.py` now signs before its node dies.

**Cost.** Such a write asks every seat. A seat that fell silent after the refusal needed [a second fix](refused-write-does-not-land-while-a-node-is-silent.md).
