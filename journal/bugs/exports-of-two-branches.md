# Exports of two branches

Area: Git

Found by a tester of clients. Git merged exports of two branches, and the import brought back a line that had been undone.

**Cause.** Only the last export was accounted for, so the other's changes counted as Git's.

**Fix.** Each export that no later one descends from is accounted for, and their versions of a file are merged.

**Cost.** A test of ancestry for each pair of such exports.

**Test.** [`exports-of-two-branches-are-both-passed-over.sh`](../../checks/bugs/tests/git/exports-of-two-branches-are-both-passed-over.sh).
