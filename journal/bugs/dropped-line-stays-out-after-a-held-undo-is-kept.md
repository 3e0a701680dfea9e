# Dropped line stays out after a held undo is kept

Area: Undo

**Found by** a tester of lines. A line that was undone and dropped came back with its file, after the undo had been held and kept.

**Cause.** Keeping a held change that deletes a file dropped its edit of the lines.

**Fix.** If that change is an undo, and those lines are as it found them, the keep makes the edit before it deletes.

**Test.** `checks/bugs/tests/undo/dropped-line-stays-out-after-a-held-undo-is-kept.py`.

**Cost.** None.
