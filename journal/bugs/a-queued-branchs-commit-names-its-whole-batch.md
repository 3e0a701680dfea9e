# A queued branch's commit names its whole batch

Area: Git

**Found by** a tester who moved a real project. The `Ogv-Op` of one branch's commit was picked for a release, which got every branch of that batch.

**Cause.** Each commit of a batch named the merge.

**Fix.** It names its branch's part. The merge is in `Ogv-Merge`, by which an export still knows whether a restored cluster has it.

**Test.** `checks/bugs/tests/git/mirrors-commit-of-a-queued-branch-names-only-that-branch.py`.
