# The undo of a misdated move leaves a newer file behind

Area: Undo

**Found by** reading [an earlier fix](undo-of-a-move-after-a-clocks-step.md), and shown by a tester of open bugs. A directory is moved while the clock is ahead, and gets a new file once that is set right. After the move's date has passed, its undo leaves that file behind, in silence. This is still open.

**Cause.** `are_newer` takes a move for misdated only while its stamp lies ahead.

**Fix.** None was built. The tester proposed asking whether the file's pack rests on the move. But so does that of a file which was signed for the target before the move, and sent after it, and that one must stay.

**Test.** `checks/bugs/tests/undo/undo-of-a-misdated-move-takes-a-new-file-back-once-its-date-has-passed.py`.

**Cost.** None.
