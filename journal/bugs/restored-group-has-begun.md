# A restore never served if its data was moved onto a marked disk

Area: Backups

**Found by** a tester of the operator's tools.

**Cause.** A restore put an empty mark in each data directory, and the move put that over the admin's. A group that had got no stream then had nothing to show that it had begun.

**Fix.** A restore notes in each catalog that the disk is level with its groups, and writes no mark for a planned cluster.

**Test.** `checks/bugs/tests/backups/restored-data-moved-onto-a-marked-disk-starts.py`.

**Cost.** The leaves of a restored cluster need `--new-disk` before they get seats, like any others.
