# An import ends no rule of the cluster

Area: Backups

**Found by** a tester of the gate. A bundle from a copy, in which an admin had ended a rule, ended it in the real cluster too.

**Cause.** An import held only edits against the rules.

**Fix.** It stops at an operation that ends or replaces a rule of the cluster. With `--override-rules` it goes on, and names the rule.

**Test.** `checks/bugs/tests/backups/import-ends-no-rule-of-the-cluster.py`.

**Cost.** Such an import needs that option.
