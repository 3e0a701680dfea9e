# Undo of a move leaves no file behind unnoticed

Area: Undo

**Found by** a tester of lines. A file that had been added to a moved directory stayed there after the undo, and so did later ones.

**Cause.** The undo left a note only if it emptied the directory.

**Fix.** If all the other files there are newer than the move, it takes them along and lists them.

**Test.** `checks/bugs/tests/undo/undo-of-a-move-leaves-no-file-behind-unnoticed.py`.

**Cost.** It reads their outlines.
