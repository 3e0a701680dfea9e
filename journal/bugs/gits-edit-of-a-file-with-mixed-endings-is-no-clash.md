# Git's edit of a file with mixed endings is no clash

Area: Git

**Found by** a tester of clients. It was held, though nobody else had touched the file.

**Cause.** Git's versions got their CRs back only if every line in ogv had one.

**Fix.** Each line gets the ending that it has in ogv, and a new one that of most others.

**Test.** `checks/bugs/tests/git/gits-edit-of-a-file-with-mixed-endings-is-no-clash.py`.

**Cost.** Two more diffs for a file with CRs.
