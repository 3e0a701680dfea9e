# An author hears that his branch was closed, whatever became of a namesake

Area: Watches and history

Found by a tester. Bob's branch was closed, and another of that name was merged. His watch said only `merged`.

**Cause.** Whether the earlier work had been merged was asked only of a branch that was open again.

**Fix.** The earlier reading's ending is told by its own work, before that of any later branch.

**Test.** `checks/bugs/tests/watches/author-hears-that-his-branch-was-closed-before-a-namesakes-merge.py`.

**Cost.** A read of the log when a branch has ended twice.
