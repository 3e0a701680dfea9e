# Keeping Git's last held commit keeps its earlier ones

Area: Git

**Found by** a tester of clients, as a regression. Keeping the third of three held commits dropped the second, and gave a file that Git never had.

**Cause.** Each was built only on the first, so the later two were rival forks.

**Fix.** A held commit now keeps the earlier ones in its conflict, by the same code as a working copy's held lands.

**Test.** [`keeping-gits-last-commit-keeps-its-earlier-ones.sh`](../../checks/bugs/tests/git/keeping-gits-last-commit-keeps-its-earlier-ones.sh).

**Cost.** None in calls.

Commits that wait in two conflicts are not tied, as a decision takes only its own conflict's edits. [Each is kept by itself](keeping-spares-an-earlier-keep.md).
