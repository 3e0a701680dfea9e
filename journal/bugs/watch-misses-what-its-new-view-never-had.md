# A watch misses what its new view never had

Area: Watches and history

Found by a random test of views, and by reading the code. **It is open,** and 0.6.0 did not have it. A watch goes on in another region from a cut at which an edit was held, or its decision in force. If that region's view never had that state, the watcher is not told that it has ended.

**Cause.** Stored notices follow one view's order. A token names only its last few notices, and [those are set right](author-hears-that-a-decided-edit-is-held-again.md). For older ones, only the file at the token's cut shows what the watcher believes.

**Why it is not fixed.** That comparison is the replay. A token does not say which view it came from, so every watcher that changes nodes would need one, and thousands do so at once.

**Tests.** `watcher-hears-the-end-of-a-hold-that-only-another-region-had.py` and `author-hears-that-an-older-hold-is-back-after-a-heal.py`, in `checks/bugs/tests/watches`.
