# `sync --restored` leaves an unconfirmed tag behind

Area: Backups

**Found by** reading [the fix for a kept undo](sync-restored-sends-a-kept-undo.md). This is still open.

**Cause.** A tag or a submit is sent again only by its own repeat, so it is not moved with the outbox. The test shows the tag.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/backups/sync-restored-sends-an-unconfirmed-tag.py`.

**Cost.** None.
