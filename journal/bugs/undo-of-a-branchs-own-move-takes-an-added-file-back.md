# The undo of a branch's own move leaves an added file behind

Area: Branches and review

**Found by** a test of [the fix for main's moves](undone-move-of-main-leads-no-file-astray.md). This is still open.

**Cause.** Such an undo only gives up the move's edits, and the added file has its own.

**Fix.** None was tried. The reverse of the change, which takes added files along, is made only where later work rests on the move.

**Test.** `checks/bugs/tests/branches/undo-of-a-branchs-own-move-takes-an-added-file-back.py`.

**Cost.** None.
