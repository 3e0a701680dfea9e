# A taken path does not stop the undo of a file's lines

Area: Undo

Found by a tester of undo. A wrote in a file and moved it, and someone took its old path. Undoing A left A's lines.

**Cause.** The undo gave up the whole file when it could not move it back.

**Fix.** It gives up only the move.

**Test.** `checks/bugs/tests/undo/taken-old-path-does-not-stop-lines.py`.

**On the way.** Nothing failed.

**Cost.** None.
