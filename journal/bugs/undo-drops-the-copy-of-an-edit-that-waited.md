# An undo drops the copy of an edit that waited

Area: Undo

Found by a tester of clients. A working copy's second held land was dropped and held again. An undo of its author then left it held.

**Cause.** Every edit that waits was taken for an undo's copy, which stands for no work of its own.

**Fix.** Only one that names an original, or has no text of its own, is taken so.

**Test.** `checks/bugs/tests/undo/undo-drops-the-copy-of-an-edit-that-waited.sh`.

**Cost.** None.
