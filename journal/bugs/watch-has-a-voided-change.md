# A watch has the files of a change that was voided

Area: Watches and history

Found by a tester of history. A published change was voided at a heal, and the watcher never heard that its file had its old text again.

**Cause.** A file was left out if all its operations were out of the tree.

**Fix.** It is left out only if they were out before too, and its bytes are the same.

**Test.** `checks/bugs/tests/watches/watch-lists-a-voided-change.py`.

**Cost.** Two reads of such a file. Not measured.
