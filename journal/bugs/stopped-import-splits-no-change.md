# An import that stops splits no change

Area: Backups

**Found by** a tester of backups. An import stopped for good at a revoked key, and left a change of the running cluster half in the tree.

**Cause.** Changes were held whole only after the last operation was sent.

**Fix.** After any refusal that is final, the import revokes foreign node keys and holds what it has split, names that, and then fails. After a retryable error it leaves both to the next run.

**Test.** `checks/bugs/tests/backups/stopped-import-splits-no-change.py`.

**Cost.** A change is judged by the part of the bundle that has come. It stays in its conflict if a later run brings the rest.
