# Git's dropped file is not its rival

Area: Git

**Found by** a tester of working copies and Git. Git renamed a new file that had been dropped, and the import moved the file that had won its path.

**Cause.** Once Git's file was decided, its path meant whatever stood there, even after a drop.

**Fix.** If the decision left that file alone, the path still means Git's own. A rename then makes it anew.

**Test.** [`rename-of-a-dropped-file-spares-its-rival.sh`](../../checks/bugs/tests/git/rename-of-a-dropped-file-spares-its-rival.sh).

**Cost.** Three reads for such a path. Not measured.
