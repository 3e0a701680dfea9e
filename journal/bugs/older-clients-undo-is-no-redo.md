# An older client's undo of something else is no redo

Area: Undo

Found by a tester of the fixes to undo. An older client undid an edit whose line a newer undo had restored. A later undo brought that line back.

**Cause.** [An earlier fix](deletion-is-undone-after-an-older-clients-redo.md) took any reversal with an undo's message for the undo of that undo.

**Fix.** The message must name one of that undo's operations. An older client's undo by author or label names none, so it counts as an ordinary edit again:
a line that it has removed stays out.

**Test.** `checks/bugs/tests/undo/older-clients-undo-is-no-redo.py`.

**Cost.** None.
