# `text=auto` in an export

Area: Git

Found by a tester of working copies and Git. A new file kept its CRs, which `git add` would have removed.

**Cause.** Only `text` converted.

**Fix.** So does `text=auto`, by Git's guess at what is text, unless Git has the file with CRs already.

**Cost.** A large file with no NUL is read into memory under that rule.

**Test.** [`export-obeys-text-auto.sh`](../../checks/bugs/tests/git/export-obeys-text-auto.sh).
