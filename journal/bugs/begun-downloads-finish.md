# Downloads that have begun finish

Area: Crashes and limits

Found by a tester of storage. Of sixteen downloads of 60 MiB at once, most got status 200 and part of the bytes.

**Cause.** HTTP's client makes no retries, so one chunk's `overloaded` ended the body.

**Fix.** A download takes a lease for what it fetches ahead before its status is sent, or gets 429. Its chunks are then retried.

Those leases were first of the same kind as the chunks' answers. Twelve downloads could take all of that kind's room, and then each waited for its chunks until its client gave up.
The script met cut-off downloads once, on a very busy machine, and this cause was found by reading. Downloads are now a kind of their own, so answers keep a sixteenth of the room.

**Test.** [`begun-downloads-finish.py`](../../checks/bugs/tests/limits/begun-downloads-finish.py).

**Cost.** Fewer downloads run at once on a small node. Not measured.
