# The undo of a move takes along a file that raced it

Area: Undo

**Found by** a tester of the fixes for clocks, which had caused it.

**Cause.** A file that the move's pack did not rest on was taken for a later one, whatever its stamp.

**Fix.** An older stamp is overruled only while the move's stamp lies ahead. Once that time has come, a file that was added after a step back is left behind again.

**Test.** `checks/bugs/tests/undo/undo-of-a-move-spares-a-file-that-raced-it.py`.

**Cost.** None.
