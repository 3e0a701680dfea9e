# An import splits no change

Area: Backups

**Found by** a tester of the fixes to the rescue. A lost change to two files came back from a backup after others had worked on. It displaced a line of a newer change, whose other file stayed in the tree.

**Cause.** History is saved with no check, so two published claims meet. Nodes void the loser of such a pair only after a `regional` heal.

**Fix.** `bundle import` and `accept-loss` end by listing the conflicts. Where a published claim is partly out of the tree, and the conflict has both imported work and work that was saved without knowing of it, the admin's
key voids the imported claim, and then each claim that is built on that. It is held whole, and the command names it.

The first idea was to run the nodes' duty after an import too. But a node cannot tell when an import has ended, or whether the two sides came from one backup, whose tree a copy must keep. The command can tell both.

**Test.** `backups/backup-imported-after-a-loss-splits-no-change.py` and `backups/import-into-a-used-copy-splits-no-change.py`.

**Cost.** One listing of the conflicts for each round of voids, and one more reading of the bundle if some change is split. The change is split until the command ends, or is run again. An imported edit of one file can still
displace a newer one into a conflict. Not measured.
