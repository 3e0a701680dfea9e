# A moved line outlives an older client's undo and redo

Area: Undo

Found by a tester of the fixes to undo. An older client undid two edits and took that back. A new undo of both then lost a line that one had only
moved.

**Cause.** The [ledger](../ledger-of-votes.md) brought this in. It knew a redo that lists no targets only if all its lines came from one edit.

**Fix.** An edit repeats void ones if they wrote all that it adds, and removed all that it removes.

**Test.** `checks/bugs/tests/undo/moved-line-outlives-an-older-clients-redo.py`.

**On the way.** A redo that only deletes or moves still looks like anyone's later work, and stays. Only its message could tell them apart, and that is
its author's text. The result says that the line stays out.

**Cost.** None.
