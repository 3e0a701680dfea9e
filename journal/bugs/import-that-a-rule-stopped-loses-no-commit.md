# An import that a rule stopped loses no commit

Area: Git

**Found by** a tester of Git. A protected path stopped an import within a merge. After an export, and once the rule was lifted, the next import lost a side commit's line.

**Cause** and **fix** are those of [a killed import](import-that-resumes-after-an-export-loses-no-commit.md).

A refused import still leaves the merge's earlier side commits in main, as a killed one does, until it is run again.

**Test.** [`import-that-a-rule-stopped-loses-no-commit.py`](../../checks/bugs/tests/git/import-that-a-rule-stopped-loses-no-commit.py).

**Cost.** None of its own.
