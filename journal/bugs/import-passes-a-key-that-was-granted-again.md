# An import passes a key that was granted again

Area: Backups

**Found by** a tester of the operator's tools. An agent's grant was lost, and an admin granted its key again. The import of the backup then stopped for good at the first grant, and nobody's later work came back.

**Cause.** The rule that nobody grants a key which someone else has granted was put to history too. So was the rule that a sponsor revokes only a key whose every grant is theirs.

**Fix.** In history a grant is not asked that, and a revocation needs only one grant of the key to be the sponsor's.

**Test.** [`import-passes-a-key-that-was-granted-again.py`](../../checks/bugs/tests/backups/import-passes-a-key-that-was-granted-again.py).

**Cost.** None.
