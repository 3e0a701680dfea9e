# Git's edit of a busy file that was made in ogv

Area: Git

Found by a tester of clients. A clashing edit of one line was held as a whole new file, and keeping it removed everyone's later lines.

**Cause.** The exported view was skipped, and the file had no view that was all Git's to fall back on.

**Fix.** The exported view is [always tried](a-revert-on-a-busy-file.md), and any past view will do as the last resort.

**Cost.** None of its own.

**Test.** [`import-holds-one-line-of-a-busy-file.sh`](../../checks/bugs/tests/git/import-holds-one-line-of-a-busy-file.sh).
