# The undo of a kept edit leaves out a line within its rival's block

Area: Undo

**Found by** the random test of detours. A keep removed a rival's block, with a line that a third author had added in it. Undoing the kept edit brought back only the block. Release 0.4.0 did not have this.

**Cause.** If the rivals' own lines were intact, any other line that the decision had removed counted as the decider's own choice.

**Fix.** A later line between two lines of one rival, which the decision removed with them, is contested too.

**Test.** `checks/bugs/tests/undo/undo-of-a-kept-edit-restores-a-line-within-its-rivals.py`.

**Cost.** None.
