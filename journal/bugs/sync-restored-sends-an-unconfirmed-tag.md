# `sync --restored` leaves an unconfirmed tag behind

Area: Backups

**Found by** reading [the fix for a kept undo](sync-restored-sends-a-kept-undo.md).

**Cause.** A tag or a submit is sent again only by its own repeat, so it has an outbox of its own, into which nothing else looked.

**Fix.** `sync --restored` names each such command that the old cluster left unconfirmed. It sends none, as no other command does: its user may have thought better of it.

**Test.** `checks/bugs/tests/backups/sync-restored-sends-an-unconfirmed-tag.py`.

**Cost.** None.
