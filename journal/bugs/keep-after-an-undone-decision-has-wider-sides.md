# A keep after an undone decision has wider sides

Area: Decisions

**Found by** the detours, in 2 of 3,452 pairs of histories: `OGV_SEED=604000722` lacks a line, and `OGV_SEED=604000902` has one in another place.

**Cause,** from the sides that were shown, and not traced in the code. An edit that is held again is a copy, made on the file as the undo left it. A later undo beside it is then its rival, and its stretch takes in what that undo has brought back.
A keep takes its rival's place, so it removes a restored line that the first edit would not have met. The count of a keep lets that pass, as the version that the copy was made on lacks the line.

**Fix.** None was tried, and the bug is open. One way is to count against the version that the original was made on, which would refuse the first story.

**Test.** `checks/bugs/tests/decisions/keep-after-an-undone-keep-spares-a-restored-line.py` and `kept-insertion-has-its-place-after-an-undone-decision.py`, which are expected to fail.
