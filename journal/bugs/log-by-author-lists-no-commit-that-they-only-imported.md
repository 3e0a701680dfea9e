# A log by author lists no commit that they only imported

Area: Watches and history

**Found by** a tester of history. `log --author ada` listed Gil's commit, which the same undo left.

**Cause.** All three filters matched the signer as well as the vouched name.

**Fix.** A vouched operation is matched by its vouched name alone.

**Test.** `checks/bugs/tests/watches/log-by-author-lists-no-commit-that-they-only-imported.py`.

**Cost.** To see what a key has imported, list `--label git.import=1` and read `vouched_by`.
