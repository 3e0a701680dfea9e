# The log has the title of each branch of a batch

Area: Watches and history

**Found by** a tester of history. `log --grep` found neither title.

**Cause.** The merge's message had only the branches' names.

**Fix.** It has their titles.

**Test.** `checks/bugs/tests/watches/log-has-each-branch-of-a-batch.py`.

**What is left.** `--author` and `--label` go by the merge, and not by the works in it.
