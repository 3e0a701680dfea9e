# A bisection names a side commit that makes a file a directory

Area: Watches and history

**Found by** a tester of the fixes for bisection. If a commit of a merged Git branch turns a file into a directory, the import gives that change to the merge. `bisect` then names other commits, and not that one.

**Cause.** A side commit put a file only at a path that was free before that commit. So the file that it moved or removed was in its own way.

**Fix.** A path counts as left once that is drafted, and a change whose path is taken waits for the commit's others. A file is not in its own way.

**Test.** `checks/bugs/tests/watches/bisection-names-a-side-commit-that-makes-a-file-a-directory.py`.

**Cost.** None.
