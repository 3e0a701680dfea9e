# The log has the title of each branch of a batch

Area: Watches and history

**Found by** a tester of history. `log --grep` found neither title.

**Cause.** The merge's message had only the branches' names.

**Fix.** It has their titles.

**Test.** `checks/bugs/tests/watches/log-has-each-branch-of-a-batch.py`.

**A suspicion that proved false.** `--author` and `--label` do find the works of a batch, since [the fix for merged work](log-by-author-lists-merged-work.md). `checks/bugs/tests/branches/log-by-author-lists-the-works-of-a-batch.py` tries twenty such logs.
