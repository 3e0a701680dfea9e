# The author of a merged branch hears what becomes of it

Area: Watches and history

**Found by** a tester of clients. A reviewer merged Bob's line, and a decision removed it. His watch said nothing, and the conflict was never among his. Nor did he hear of an undo.

**Cause.** A file, a conflict and an undone edit counted as an author's only by who had signed the edit.

**Fix.** An edit of a merge also counts for those whom it credits with lines. A first attempt counted every credit, and so listed conflicts for authors whose lines an undo or a move had only carried. Views now note which parts are a merge's. [Edits that write no line](author-of-a-merged-delete-has-its-conflict.md) came later.

**Test.** `checks/bugs/tests/watches/author-of-a-merged-branch-hears-of-a-removal.py`, and `author-of-a-merged-branch-hears-of-a-rival-and-an-undo.py` beside it.

**Cost.** A row in each view for each part of a merge. Views are rebuilt.
