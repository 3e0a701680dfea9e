# A left-out line is called merged beside equal neighbours

Area: Clients

**Found by** a tester of a fix for [an insertion that is reworded at a moved place](edit-reworded-at-a-moved-place-is-not-called-dropped.md), which caused it. A merge by hand left a held insertion out, and changed another place between equal lines. `wait` told its author that it had landed.

**Cause.** That fix took the text of the lines above and below an insertion for its place. Code repeats such pairs.

**Fix.** That fix was taken back, so its bug was open again. To call dropped work merged is worse than the reverse. Asking that the rival removed both lines, and that the pair is unique in the file, was not tried.

**Since.** That guess is deleted, for [a third answer](edit-that-a-merge-left-out-is-not-called-landed.md).

**Test.** `checks/bugs/tests/decisions/left-out-line-is-called-dropped-beside-equal-neighbours.py`.

**Cost.** `insertion-reworded-at-a-moved-place-is-not-called-dropped.py` failed again until then.
