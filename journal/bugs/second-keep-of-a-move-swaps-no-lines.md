# A second keep of a move swaps two other lines

Area: Decisions

**Found by** a tester of the fixes for keeps. Two held edits moved one block to different places, and a third author removed a line near it. After both were kept in turn, two lines that nobody had moved were swapped. 0.4.0 fails the script too, but a later build passed it. **Still open.**

**Cause.** Only read in the code, and not bisected. `only_guards` in `blend.rs` counts the first keep as a rival, as it changed a gap that the second side needs. The line that it had put back is then taken for a moved one.

**Why it stays.** No fix has been tried. Without that rule a keep doubles a line, as in `keep-doubles-no-line-that-a-rival-keep-had-moved.py`, so it was not undone. Here each line is there once, and the result names the misplaced one.

**Test.** `checks/bugs/tests/decisions/second-keep-of-a-move-swaps-no-lines.py`, which is expected to fail.
