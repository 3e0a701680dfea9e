# A change from before a loss lands or is refused

Area: Backups

**Found by** a tester of the operator's tools. An undo that was signed during a loss alarm was never confirmed after `accept-loss`, and blocked every later land of its key.

**Cause.** Its receipts named packs that were given up, and the node waited for those. Only a request's own token was checked for such packs.

**Fix.** A parent with such a receipt is looked up, as it may have been saved again. If it has not, or the operation rests on such a pack, the refusal is the final `foreign_token`. The tokens inside a query are checked too.

**Test.** `backups/key-lands-after-an-undo-during-a-loss.py`.

**Cost.** A refusal for a lost parent comes after 2 s.
