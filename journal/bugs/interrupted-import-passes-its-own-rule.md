# An interrupted import passes its own rule

Area: Backups

**Found by** a tester of backups. An import that was run again stopped at a reviewed merge, because of the rule that its first run had brought.

**Cause.** An import overrode all rules if the cluster had none, and otherwise none.

**Fix.** An import names the rules that it brings, and the nodes pass only those. It notes them under `OGV_HOME`, by the cluster and the bundle's cut, until it ends.

**What was weighed.** Passing every rule that the bundle has [let a later import past it](import-obeys-a-rule-that-an-earlier-import-brought.md). A mark in the repository would be an operation outside each imported tag, which would leave those unreadable.

**Test.** `checks/bugs/tests/backups/interrupted-import-passes-its-own-rule.py`, `checks/bugs/tests/backups/import-obeys-a-rule-that-an-earlier-import-brought.py`.

**Cost.** From another machine, or with another bundle, it takes `--override-rules`.
