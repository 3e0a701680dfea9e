# A watch has each conflict that has opened

Area: Watches and history

Found by a tester of history. A file lost its path, and the update had no conflict because the file had been edited too.

**Cause.** Conflicts were sought by the operations in the update, and this one named none of them.

**Fix.** The nodes compare the edits that wait at the two cuts, in the contested files of the scope.

**Test.** `checks/bugs/tests/watches/watch-lists-every-new-conflict.py`.

**Cost.** One more query for each update, beside the other two. Not measured.
