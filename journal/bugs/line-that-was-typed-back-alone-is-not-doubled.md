# Line that was typed back alone is not doubled

Area: Undo

**Found by** a tester of lines. Three imports were deleted, one was typed back, and the undo doubled it.

**Cause.** Only a whole stretch counted as typed back.

**Fix.** So does a part, if nothing else was written there. The other lines come back around it. The result names that line, as its author may have meant it for the text above. A tester found the first fix silent there (`undone-removal-takes-no-line-from-the-section-above.py`).

**Wrong guess.** To match any equal line. A new function in that place would then take `return x` out of the one that comes back.

**Test.** `checks/bugs/tests/undo/line-that-was-typed-back-alone-is-not-doubled.py`.

**Cost.** None.

**What no fix can tell.** A new `tls=on` at the end of the section above is the same operation as the last of three imports typed back: one line, in the gap that the removal left. One story wants two lines and the other wants one. So `new-line-is-not-taken-for-an-equal-removed-one.py` stays open.
