# A follow-up move looks again

Area: Whole changes

**Found by** a tester of directory moves. A late file was moved to a directory which had just moved on or back. With two quick moves that was 16 rounds of 61.

**Cause.** The follow-up move never looked after it landed, and did not try again if it lost.

**Fix.** After each try it looks for moves of the new directory, and follows up to four times.

**Test.** [`late-file-follows-no-undone-move.py`](../../checks/bugs/tests/whole/late-file-follows-no-undone-move.py).

**Cost.** Three more calls after a follow-up move.
