# An undo left a file that had been moved into a protected path

Area: Branches and review

**Found by** a tester of the gate. Nothing was under `left`.

**Cause.** Such a move is a delete and a create, so the file seemed to be gone already.

**Fix.** An undo or a pick on a branch follows a deleted file to the one that the same change has created with its lines, and treats that as any moved file. An empty file is known only by its name. [Following it backwards](pick-follows-a-move-into-a-protected-path.md) came later.

**Test.** `branches/undo-follows-a-move-into-a-protected-path.py`.

**Cost.** A read of each change that has deleted one of the files.
