# A bisection names a side commit that makes a file a directory

Area: Watches and history

**Found by** a tester of the fixes for bisection. If a commit of a merged Git branch turns a file into a directory, the import gives that change to the merge. `bisect` then names other commits, and not that one.

**Cause,** as read from the code. Such a commit is imported as empty, so a bisection leaves it out.

**Fix.** None has been tried, and the bug is open.

**Test.** `checks/bugs/tests/watches/bisection-names-a-side-commit-that-makes-a-file-a-directory.py`.
