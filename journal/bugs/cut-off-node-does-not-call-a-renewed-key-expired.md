# A cut-off node does not call a renewed key expired

Area: Keys

**Found by.** A tester.

**How it showed.** A key that had been renewed on the other side of a cut was refused with a final `forbidden` once its first grant ended.

**Cause.** A node asked the other groups about a key that it did not know, but not about one that had expired.

**Fix.** It asks about both. If it cannot hear every group, the refusal is `unavailable`, so the call is passed on or tried again.

**Test.** `keys/cut-off-node-does-not-call-a-renewed-key-expired.py`.

**Cost.** Refusing an expired key takes a round of asking, which callers share. While a group is out of reach, a key that has truly expired gets `unavailable` too.
