# An import that stops splits no change

Area: Backups

**Found by** a tester of backups. An import stopped for good at a revoked key, and left a change of the running cluster half in the tree.

**Cause.** Changes were held whole only after the last operation was sent.

**Fix.** After a refusal that no option passes, the import revokes foreign node keys and holds what it has split, names that, and then fails. After a retryable error it leaves both to the next run.

**What failed.** Doing so at a protected path too voided changes for a clash that the rest of the bundle ended: `import-that-goes-on-past-a-rule-holds-nothing.py`. That stop is still open, as `import-stopped-by-a-rule-splits-no-change.py`.

**Test.** `checks/bugs/tests/backups/stopped-import-splits-no-change.py`.

**Cost.** A change is judged by the part of the bundle that has come. It stays in its conflict if a later run brings the rest.
