# An undo's result names the lines that it removes at a wanted path

Area: Undo

Found by a tester of the core. A file could not come back to its path, and the result left out the lines that the undo removed from the file which had
that path.

**Cause.** The losses of a file that was given up were struck by path.

**Fix.** They are struck by file.

**Test.** `checks/bugs/tests/undo/result-names-lines-removed-at-a-wanted-path.py`.

**On the way.** Nothing failed.

**Cost.** None.
