# An undo that a full disk lost was called kept

Area: Clients

**Found by** a review of the design, and then shown on real processes. An unconfirmed undo said that the next `sync` would send it again, though it was on no disk.

**Cause.** The outbox passes over a failed write, so that a command works with a read-only `OGV_HOME`. The message took the write for granted.

**Fix.** `undo`, `decide` and `pick` say that the operation was not kept, and to run the command again unless the log has it. A refusal before sending was not chosen: it would stop every agent that has a read-only home.
The review had feared that a repeat would land twice. That of an undo finds nothing left to do.

**Test.** `checks/bugs/tests/clients/undo-that-a-full-disk-lost-is-not-called-kept.py`.

**Cost.** None.
