# A kept file follows a move after an import of a backup

Area: Backups

**Found by** a tester of the operator's tools, as a regression. A change with a new file was held, and the file's directory was moved. Once that history had been imported into a copy, keeping the change left the file in the old directory.

**Cause.** A held change is taken to have seen all that is in its own pack. An import puts up to 1,024 operations in one, so that had the later move too.

**Fix.** An import, and a rescue, end a pack before each claim that moves a directory, and before commits from Git, which may move one too.

**Test.** [`kept-file-follows-a-move-after-an-import.py`](../../checks/bugs/tests/backups/kept-file-follows-a-move-after-an-import.py).

**Cost.** One more pack for each. Not measured.
