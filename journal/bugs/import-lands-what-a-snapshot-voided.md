# A backup that was imported over a snapshot left landed changes held

Area: Backups

**Found by** a tester of backups. One server was put back from a snapshot, and given a newer backup. Up to 224 of 330 landed changes were held.

**Cause.** A server with no copy must trust its disk, so it voided the attempts that were pending there. The import brought their `Publish`, and a `Void` wins.

**Fix.** After an import, a node publishes a new attempt at each held change that the bundle publishes and only nodes have voided. It makes no trial, since later work in the bundle would fail that. The import then holds whatever clashes, as for all history.
To let a `Publish` beat a `Void` would change what stored operations mean.

The first try missed changes with over 16 others built on them: a listed conflict names only the attempts of the edits that it lists.

**Test.** `checks/bugs/tests/backups/backup-imported-over-a-snapshot-keeps-landed-changes.py`.

**Cost.** An import lists the open conflicts once more, and looks up the attempts of each held change.
