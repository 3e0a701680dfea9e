# Line that was typed back alone is not doubled

Area: Undo

**Found by** a tester of lines. Three imports were deleted, one was typed back, and the undo doubled it.

**Cause.** Only a whole stretch counted as typed back.

**Fix.** Both lines stay, and [the count](undo-brings-back-no-undone-line-that-was-moved.md) quotes the text.

**First try.** A part counted as typed back too, if nothing else was written there. That took a line from the section above (`undone-removal-takes-no-line-from-the-section-above.py`), and was deleted.

**Wrong guess.** To match any equal line. A new function in that place would then take `return x` out of the one that comes back.

**Test.** `checks/bugs/tests/undo/line-that-was-typed-back-alone-is-not-doubled.py`.

**Cost.** None.

**What no fix can tell.** A new `tls=on` at the end of the section above is the same operation as the last of three imports typed back: one line, in the gap that the removal left. One story wants two lines and the other wants one. A line too many can be seen and named, so `new-line-is-not-taken-for-an-equal-removed-one.py` has its way.
