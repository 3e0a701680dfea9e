# The undo of a redone move takes an earlier file along

Area: Undo

**Found by** a tester of the fixes for clocks. Taking added files back with a branch's move has caused it.

**Cause.** `are_newer` counts from the edit that last named the move's note. On a branch a redo only revokes the undo, so that is still the first move.

**Fix.** The undo also reads the branch as it was before the last redo. If one of the files was in the target then, the move had not made that directory, and all stay, as on main. To count stamps from the redo would have stranded a file that went back with the undo and returned with the redo.

**Test.** `checks/bugs/tests/undo/undo-of-a-redone-move-spares-an-earlier-file.py`.

**Cost.** One more read of the branch, for a move that was redone.
