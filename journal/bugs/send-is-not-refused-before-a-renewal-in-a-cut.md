# A write is not refused for good while it can still land

Area: Keys

**Found by** a tester of the fixes to keys. A key expired while its change waited in a node that was cut off. `send`, or a post over HTTP, was then refused for good, the change was made again, and both landed at the heal. A revoked key's write did the same.

**Cause.** The doubt was the client's. It arose only once the key had been renewed, and a program that uses HTTP has no such client.

**Fix.** The node that refuses an expired or revoked key asks each seat whether its packs are being saved, and how long the other seats have not called it. A seat seals only while a majority answers it.
So the refusal is final unless some seat is out of reach that may have sealed since the operation's stamp. Otherwise it is `not_confirmed`. Over HTTP, an expired key now also hears which of its writes are saved.

**Test.** `keys/send-is-not-refused-before-a-renewal-in-a-cut.py` and `keys/post-is-not-refused-while-it-can-land.py`, and the test in `node/src/ingest/earlier.rs`.

**Cost.** Such a refusal asks every seat, which takes a second if one is silent. If that seat failed after the change was signed, and the key is not renewed, the doubt lasts until it is back or replaced.
Nothing stored says when a key was revoked, so an operation that is under a second old is refused at once. One new call between nodes. Not measured.
