# An import keeps the order of two nodes' work

Area: Backups

**Found by** a tester of backups. Two authors took turns at two nodes. After an import, `--at` gave a tree that never existed for 38 of 40 operations.

**Cause.** A bundle has each pack after what it rests on, and no more than that. The log orders packs by their times, and the import sent them as the file had them.

**Fix.** The import orders the packs of all its bundles as the log does: by time, then height, then position. `accept-loss` takes the earliest of the packs that are ready.

**Not chosen.** Ordering the export would have left the backups that exist as they were.

**Test.** `checks/bugs/tests/backups/import-keeps-the-order-of-two-nodes-work.py`.

**Cost.** One more pass over the bundles, and about 60 bytes of memory for each pack.
