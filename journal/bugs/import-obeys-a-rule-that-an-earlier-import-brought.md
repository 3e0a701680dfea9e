# An import obeys a rule that an earlier import brought

Area: Backups

**Found by** a tester of clusters. Without `--override-rules`, an import ended a rule and landed an unreviewed edit.

**Cause.** So that an interrupted import would pass its own rule, no imported rule bound a bundle that had it. Nothing tells an interrupted import from a finished one.

**Fix.** That is undone, so `interrupted-import-passes-its-own-rule.py` is open again.

**Test.** `checks/bugs/tests/backups/import-obeys-a-rule-that-an-earlier-import-brought.py`.

**Cost.** An interrupted import may need `--override-rules`.
