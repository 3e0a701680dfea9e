# Revoking a name in a partition leaves its newer key

Area: Keys

**Found by** reading the code, and then shown on real processes. A cut-off region had given `bot` a new key. Elsewhere, `key revoke bot` revoked the old one and exited with 0.

**Cause.** It looked the name up in an incomplete read. For the same reason it could say that no key has a name.

**Fix.** After an incomplete read it still stops the key that it knows, as that may be urgent, and then fails retryably. A revocation by key succeeds. An unknown name is a retryable error too.
It does not wait for the other region afterwards, as `--sponsor` does, since a caller that has revoked its own key can read no more.

**Test.** `checks/bugs/tests/keys/revoke-by-name-in-a-cut-is-no-success.py`.

**Cost.** In a partition, a revocation by name exits with 75 though there may be no other key.
