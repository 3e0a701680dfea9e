# An edit is lost when a restore is redone

Area: Undo

**Found by** the account of lines, seed 40232, at level 0. An edit of a deleted file was undone. An undo restored the file, and was undone itself. The edit
was redone, and then so was the restore. The edit's lines were then nowhere, and the result did not say so.

**Cause.** An undo leaves the lines of a deleted file alone. The undo that restores the file takes them out, and lists their edit as a target of its own.
`with_finished` gives that target back to the first undo, but did so only if the restore stood before the undo being planned. A restore that was
about to stand again kept the target, and so voided an edit that had been redone.

**Fix.** The target is also given back if the restore stands afterwards and the first undo does not. Every other case is judged as before.

**Test.** [`level-0-edit-held-again-returns-with-its-file.py`](../../checks/bugs/tests/undo/level-0-edit-held-again-returns-with-its-file.py). Eleven stories near it were
compared by hand before and after, with other orders, further undos, and edits that replace or remove a line. The account was not run on the fix.

**Cost.** One more pass over a file's undos. For an edit that removed a line, the result gives a vague reason for that line's staying out.
