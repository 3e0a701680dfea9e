# Git's edit of a new file that was kept

Area: Git

Found by a tester of the fixes to working copies and Git. Git's new file was kept in a decision, and its next edit was held as a rival file.

**Cause.** The decision made another file after the last import, and Git's path still meant the one that had lost.

**Fix.** Once its creation is decided, the path means the file that stands there.

**Cost.** None that is known; not measured.

**Test.** [`import-follows-a-kept-new-file.sh`](../../checks/bugs/tests/git/import-follows-a-kept-new-file.sh).
