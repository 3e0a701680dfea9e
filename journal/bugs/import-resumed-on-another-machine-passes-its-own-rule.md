# An import that is resumed elsewhere stops at its own rule

Area: Backups

**Found by** reading the fix for interrupted imports. This is still open.

**Cause.** The rules that an import has brought are noted only under its `OGV_HOME`.

**Fix.** None was tried. The test passes if the import ends before it is killed.

**Test.** `checks/bugs/tests/backups/import-resumed-on-another-machine-passes-its-own-rule.py`.

**Cost.** None.
