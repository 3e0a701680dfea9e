# Downloads that have begun finish

Area: Crashes and limits

Found by a tester of storage. Of sixteen downloads of 60 MiB at once, most got status 200 and part of the bytes.

**Cause.** HTTP's client makes no retries, so one chunk's `overloaded` ended the body.

**Fix.** A download takes a lease for what it fetches ahead before its status is sent, or gets 429. Its chunks are then retried.

**Test.** [`begun-downloads-finish.py`](../../checks/bugs/tests/limits/begun-downloads-finish.py).

**Cost.** Fewer downloads run at once on a small node. Not measured.
