# A stopped import keeps revocations

Area: Backups

**Found by** a tester of the operator's tools. An import that stopped at a taken tag had brought a key's edits and not its revocation.

**Cause.** Revocations were held back to the end, as each would have shut out its key's concurrent work.

**Fix.** They go in their turn, now that [history passes a revocation](import-passes-the-old-clusters-hold.md). A tag whose name is taken is reported and left out, with
what follows from it, and the rest goes on.

**Test.** `checks/bugs/tests/backups/stopped-import-keeps-revocations.py`.

**Cost.** If the bundle revokes the importing admin's own key, the import must be finished with another.
