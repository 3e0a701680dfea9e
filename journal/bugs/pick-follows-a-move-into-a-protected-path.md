# A pick follows a move into a protected path backwards

Area: Branches and review

**Found by** reading [the fix for undo](undo-follows-a-move-into-a-protected-path.md). On a release line from before such a move, the pick of an edit was refused, a delete was passed over, and a new file went to the new directory.

**Cause.** The file has another id since the move, which the release line does not know.

**Fix.** For such a file, a pick finds the one that its creation has deleted and whose lines it credits, through any number of moves. The neighbours that place a new file are followed too. The script then showed that the pick of a delete was refused after any move of its directory, so that now starts from the file's place on the branch, as a move does. An empty file is still known only by its path.

**Test.** `checks/bugs/tests/branches/pick-follows-a-move-into-a-protected-path.py`.

**Cost.** A read of the operation that has created each file which the branch lacks.
