# A key that expires undoes a misdated delete

Area: Undo

**Found by** a tester of clocks and partitions. A key with eight hours left was told that it had expired, when it undid a delete that was stamped a day ahead.

**Cause.** An undo is stamped after the delete, and no grant may sign a stamp beyond its end.

**Fix.** An undo that restores the file shows that order by its edit, so it keeps the present time if its key ends first.

Capping every raised stamp at the key's end was not chosen. Stamps order notes and rivals for a path, so that would turn a refusal into a wrong tree.
Such a change is still refused, now with the true reason: see `keys/key-that-expires-moves-a-misdated-directory.py`. To lift that, the rule by which stored operations are verified would have to change.

**Test.** `checks/bugs/tests/undo/key-that-expires-undoes-a-misdated-delete.py`.

**Cost.** One more call, and a search of all undos, for an operation that is stamped ahead.
