# The undo of a redone move takes an earlier file along

Area: Undo

**Found by** a tester of the fixes for clocks. Taking added files back with a branch's move has caused it. This is still open.

**Cause,** as read from the code. `are_newer` counts from the first move, and not from its redo.

**Fix.** None was tried. The older fix stays, as its bug took only a move and an undo.

**Test.** `checks/bugs/tests/undo/undo-of-a-redone-move-spares-an-earlier-file.py`.
