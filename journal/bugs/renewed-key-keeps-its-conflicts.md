# A renewed key keeps its conflicts

Area: Keys

Found by a tester of the operator's tools. After a key was renewed, `status`, `conflicts --mine` and `watch --mine` missed its earlier edits.

**Cause.** Edits are indexed by grant, and a renewed key has a new one.

**Fix.** A view answers a question about one grant's conflicts or notices for all grants of that key. Clients tell their own edits by key too.

**Test.** [`renewed-key-keeps-its-conflicts.py`](../../checks/bugs/tests/keys/renewed-key-keeps-its-conflicts.py).

**Cost.** A list of one's conflicts does its work once for each grant of the key. Not measured. Lists for clients of version 0.1 still go by grant.
