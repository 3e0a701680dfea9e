# An undo follows a change that is held again

Area: Undo

Found by a tester of the fixes to undo, in two forms. A held change to several files was decided, and that was undone. Undoing the change did not drop it.
If it had been kept since, the undo removed its lines, restored none, and left its moves and deletes.

**Cause.** The copy is a claim of the undoer's, and nothing made it a target.

**Fix.** An undo looks through the later undos in its files for claims that copy its targets, or those copies, and takes them back too.

**Test.** `undo-drops-a-change-that-is-held-again.py` and `undo-of-a-change-kept-at-second-try-restores-its-files.py` in `checks/bugs/tests/undo`.

**On the way.** The first attempt looked for the step that voids the copy. The log's index leaves steps out.

**Cost.** It reads the operations of those undos that held something again, and each original once more. Not measured.
