# Git's revert on a busy file

Area: Git

Found by a tester of clients. Git removed an exported line from a file that had 20 later edits. The import dropped that change in silence, and the
next export put the line back in Git.

**Cause.** The search for a view that the change fits skipped the exported one. An older view lacked the line, and was taken for people having made
the same change.

**Fix.** The views that the newest export and the last imports left are always tried. Only a view that is no older than those can show that people had
the change.

**Cost.** One walk of Git's history in a run that meets a clash, and up to 17 more views for each clash; not measured.

**Test.** [`import-holds-a-revert-on-a-busy-file.sh`](../../checks/bugs/tests/git/import-holds-a-revert-on-a-busy-file.sh).
