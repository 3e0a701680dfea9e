# `sync --restored` sends a kept undo

Area: Backups

**Found by** a tester of backups. An undo was "kept" as its cluster died. After a restore, nothing sent or mentioned it.

**Cause.** The outbox is named for the cluster, and a restored one has another id.

**Fix.** `sync --restored` moves that key's outbox over, before it rewrites the index.

**Test.** `checks/bugs/tests/backups/sync-restored-sends-a-kept-undo.py`.

**Cost.** A command that is sent again only by its own repeat, such as `tag`, is not moved. Its repeat is a new request.
