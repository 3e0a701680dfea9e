# Submodules without the last import

Area: Git

Found by a tester of working copies and Git. An export to a repository that lacked the last imported commit dropped its submodules, and Git's merge
deleted them.

**Cause.** They were taken only from that commit.

**Fix.** Without it they are taken from the branch.

**Cost.** None that is known; not measured.

**Test.** [`export-keeps-submodules.sh`](../../checks/bugs/tests/git/export-keeps-submodules.sh).
