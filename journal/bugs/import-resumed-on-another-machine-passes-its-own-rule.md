# An import that is resumed elsewhere stops at its own rule

Area: Backups

**Found by** reading the fix for interrupted imports. This is still open.

**Cause.** The rules that an import has brought are noted only under its `OGV_HOME`.

**Fix.** None was found. An import that is killed after the rule leaves the same operations as a finished import of a shorter bundle, whose rule [must bind](import-obeys-a-rule-that-an-earlier-import-brought.md). So only a mark could tell them apart, and [an operation cannot be that mark](interrupted-import-passes-its-own-rule.md). The refusal loses nothing, and names the way on. The test passes if the import ends before it is killed.

**Test.** `checks/bugs/tests/backups/import-resumed-on-another-machine-passes-its-own-rule.py`.

**Cost.** None.
