# A keep loses a function that was pasted with a change

Area: Decisions

**Found by** a tester of the count by blocks, before its release. A function was cut, and pasted in a second edit with one line changed or beside a new one. A keep at its new place lost it, and one at its old place doubled it.
So did a keep against the undo of such a move. A third author's block that repeated a part of the kept side was doubled too.

**Cause.** One word of its own was enough to call a block new.

**Fix.** A block counts if another has all its words but one, or five, or its first two.

**Test.** `decisions/keep-loses-no-function-that-was-pasted-beside-a-new-one.py`, `keep-doubles-no-function-that-*.py`, `branches/keep-on-a-branch-loses-no-function-that-main-cut-and-pasted.py` and `undo/keep-against-the-undo-of-a-changed-move-*.py`.

**Cost.** A keep is refused where one function goes and a near copy of it comes.
