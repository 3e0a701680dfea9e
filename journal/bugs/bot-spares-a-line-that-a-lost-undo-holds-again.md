# The bot spares a line that a lost undo holds again

Area: Decisions

**Found by** a review of the design. `ogv resolve '*=all'` took a held undo, and removed a line that had been kept again since.

**Cause.** The bot set up its own draft, without the held undos and the authors' keys that `decide --all` reads.

**Fix.** It reads both. A first decision and one that is made again now share their set-up too.

**Test.** `checks/bugs/tests/decisions/bot-spares-a-line-that-a-lost-undo-holds-again.py`.

**Cost.** The bot may read its authors' grants, and the operations of held edits that could be undos.
