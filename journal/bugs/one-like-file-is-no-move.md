# One like file is no move of a directory

Area: Git

**Found by** a tester of directory moves. A regression: Git deleted one package and added another with the same licence, and a file made in ogv went to the new one.

**Cause.** Moves were guessed between the end trees, and deleted files did not count against a guess. The view's guess for late files had that second fault too.

**Fix.** Most of the directory must have moved, counting what was deleted.

**Test.** [`import-moves-no-file-to-an-unrelated-package.sh`](../../checks/bugs/tests/git/import-moves-no-file-to-an-unrelated-package.sh), [`new-file-follows-no-single-like-file.sh`](../../checks/bugs/tests/whole/new-file-follows-no-single-like-file.sh).

**Cost.** If Git moves a directory and deletes or rewrites half of it at once, new files stay behind.
