# An import does not make an exported move again

Area: Git

**Found by** a tester of directory moves. A regression: once Git had merged an exported move, the next import moved people's files that were under the old name.

**Cause.** The move was read from Git's two end trees, which do not say who made it, or whether it still stands in ogv.

**Fix.** People's files follow only if this import has itself taken files from the old directory to the new one.

**Test.** [`import-spares-a-reused-directory-name.sh`](../../checks/bugs/tests/git/import-spares-a-reused-directory-name.sh), [`import-moves-no-file-after-an-undone-move.sh`](../../checks/bugs/tests/git/import-moves-no-file-after-an-undone-move.sh).

**Cost.** Two more reads, if Git has removed a directory that ogv still has. Not measured.
