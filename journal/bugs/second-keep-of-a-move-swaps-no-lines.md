# A second keep of a move swaps two other lines

Area: Decisions

**Found by** a tester of the fixes for keeps. Two held edits moved one block to different places, and a third author removed a line near it. After both were kept in turn, two lines that nobody had moved were swapped. 0.4.0 fails the script too, but a later build passed it.

**Cause.** The second side's base lacks the line that the third author had removed, so the first keep's copy of it stays, as a moved line. A keep put all of its new lines above such a line, even one that had moved along below it.

**Wrong guess.** That `only_guards` should not count the first keep as a rival. It is one.

**Fix.** The new lines part around a spared line, where they repeat what its writer had put below it.

**Test.** `checks/bugs/tests/decisions/second-keep-of-a-move-swaps-no-lines.py`.

**Cost.** None was measured.
