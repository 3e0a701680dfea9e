# The undo of a moved block swaps its lines

Area: Undo

**Found by** a tester of the fix for [a line that is moved twice](a-line-that-is-moved-twice-is-doubled.md). One author moved two lines down, and another moved the first back. The undo of the move put the second above the first. 0.4.0 fails the script too.

**Cause.** That fix keeps a line out if someone has taken it from its new place. Only lines that come back were matched with text that stands at their old place, so nothing ordered them against the one that had been moved back.

**Fix.** The lines that are kept out are matched first, and the others come back around them. To match both kinds at once would pair the wrong one of two equal lines, and lose the other.

**Test.** `checks/bugs/tests/undo/undo-of-a-moved-block-keeps-its-order.py`. `undo-of-a-moved-block-spares-its-equal-lines.py` shows that the same cause lost one of two equal lines.

**Cost.** None.
