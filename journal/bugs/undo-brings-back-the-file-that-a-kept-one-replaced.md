# An undo brings back the file that a kept one replaced

Area: Undo

Found by a tester of clients. A decision gave a path to a held file, and deleted the file that had it. Undoing the held change left that one deleted,
and said nothing.

**Cause.** The deleted file was followed only if the kept one was new, and if the undo had no other business with it.

**Fix.** Any file that such a decision deleted at a path which it gave is planned with that delete undone. If the file was planned already, the plan
starts again.

**Test.** `checks/bugs/tests/undo/undo-of-a-kept-move-brings-back-the-file-it-replaced.py`, `checks/bugs/tests/undo/undo-of-both-rivals-for-a-path-keeps-the-moved-file.py`, `checks/bugs/tests/undo/undo-of-a-file-kept-twice-brings-back-its-rival.py`.

**On the way.** Planning only that file again would have held its dropped edits again twice.

**Cost.** Such an undo reads the decision, and may read its files twice.
