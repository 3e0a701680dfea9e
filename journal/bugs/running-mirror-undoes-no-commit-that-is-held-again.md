# A running mirror undoes no commit that is held again

Area: Git

**Found by** a tester of clients. Merging and importing the mirror lost the commit's lines.

**Cause.** The mirror looked for held commits only after an import.

**Fix.** It also looks after each undo and decision, and waits while its branch has a held commit.

**Test.** `checks/bugs/tests/git/running-mirror-undoes-no-commit-that-is-held-again.py`.

**Cost.** Such a step lists the open conflicts, if the repository has imports.
