# An interrupted import passes its own rule

Area: Backups

**Found by** a tester of the operator's tools. A second run stopped for good at a reviewed merge, because of the rule that the first had brought.

**Cause.** Every rule in force counted as the cluster's own.

**Fix.** A rule does not count if an import has saved it and the bundle has it among its new packs. The second test alone would let a copy end a rule that it had itself imported from this cluster.

**Test.** `checks/bugs/tests/backups/interrupted-import-passes-its-own-rule.py`.

**Cost.** Two reads for each such rule.
