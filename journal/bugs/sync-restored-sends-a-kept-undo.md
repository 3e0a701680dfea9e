# `sync --restored` sends a kept undo

Area: Backups

**Found by** a tester of backups. An undo was "kept" as its cluster died. After a restore, nothing sent or mentioned it.

**Cause.** The outbox is named for the cluster, and a restored one has another id.

**Fix.** `sync --restored` moves that key's outbox over, before it rewrites the index.

**What failed.** The first fix moved every change. An undo of work that the backup lacked then waited for its parent, and blocked each later `sync` and `land`. Such a change is now left behind, and named: `kept-undo-of-lost-work-blocks-no-sync.py`.

**Test.** `checks/bugs/tests/backups/sync-restored-sends-a-kept-undo.py`.

**Cost.** A command that is sent again only by its own repeat, such as `tag`, is not moved. Its repeat is a new request.
