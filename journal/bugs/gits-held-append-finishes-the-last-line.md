# Git's held append finishes the last line

Area: Git

**Found by** a tester of clients, as a regression. A clashing commit that appended to a file with no final newline was saved malformed, and could only be dropped.

**Cause.** A last line counted as unchanged when it gained its newline, so the edit inserted after an unfinished line, or copied one.

**Fix.** Such a line is written again.

**Test.** [`import-holds-an-append-to-an-unfinished-line.sh`](../../checks/bugs/tests/git/import-holds-an-append-to-an-unfinished-line.sh).

**Cost.** None.
