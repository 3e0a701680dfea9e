# Keeping all of Git's held commits doubles no line

Area: Git

**Found by** a tester of clients. `--all` over three held commits gave one of Git's lines twice.

**Cause.** No version fitted, so each commit was drafted on the old one by itself, and the last wrote an earlier one's line again.

**Fix.** None of its own: since [Git's earlier edits are made again on the old version](gits-clash-shows-beside-its-own-lines.md), each commit builds on the one before.

**Test.** [`keep-all-doubles-no-line-of-gits-held-commits.sh`](../../checks/bugs/tests/git/keep-all-doubles-no-line-of-gits-held-commits.sh).

**Cost.** None.
