# Redone move into an old directory name lands

Area: Undo

**Found by** a tester of branches. The redo of a move into a moved directory's old name was held behind that directory's note.

**Cause.** Whether the file passed the note was judged by its first traced name.

**Fix.** It is judged by the edit whose path the file gets back.

**Test.** `checks/bugs/tests/undo/redone-move-into-an-old-directory-name-lands.py`.

**Cost.** None.
