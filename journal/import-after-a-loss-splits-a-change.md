# An import after a loss can split a change

Area: Backups

**Found by** a tester of the fixes to the rescue. A lost change to two files came back from a backup after others had worked on. It displaced a line of a newer change, whose other file stayed in the tree.

**Cause.** History is saved with no check, so two published claims meet. Nodes void the loser of such a pair only after a `regional` heal.

**Still open.** No fix was tried. The manual now says to keep writers stopped until the import is done. Running the duty that follows a heal after an import too is the likely remedy.

**Test.** `checks/bugs/tests/backups/backup-imported-after-a-loss-splits-no-change.py`, which is expected to fail.

**Cost.** None.
