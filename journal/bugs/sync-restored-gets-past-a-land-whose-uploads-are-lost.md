# After `sync --restored`, a kept land blocked its copy for good

Area: Backups

**Found by** a tester of the operator's tools. Each command exited with 75, for "parents that are not here".

**Cause.** Only the cut at which the land was drafted was compared with the backup. Its chunks and parts are saved after that.

**Fix.** Its parents are looked up, as for the outbox. If one is missing, the land is named and forgotten. Its changes are still in the files.

**Test.** `checks/bugs/tests/backups/sync-restored-gets-past-a-land-whose-uploads-are-lost.py`

**Cost.** One look-up for each parent.
