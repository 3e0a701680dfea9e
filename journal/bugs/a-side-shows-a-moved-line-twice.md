# A side shows a moved line twice

Area: Decisions

**Found by** a tester of decisions. Others move a line twice beside a held edit, and its side and base each show the line twice.

**Cause.** A side's base takes later edits back hunk by hunk, and only where they touch the held one. So it can take back the removal of a move, and not its insertion.

**Fix.** None, and the bug is open. To hide one of the two by its text would show less than a keep brings back. It needs a base that is one real version of the file, which a view does not have.

**Test.** `decisions/side-shows-a-line-once-that-others-have-moved-twice.py`, which is expected to fail.

**Cost.** None.
