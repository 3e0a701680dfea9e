# A second keep spares the first against a removal

Area: Decisions

Found by the project's CI. Two held chains met one removal. Keeping the second took back the lines of the first, in 21 of 40 runs, as the ids fell.

**Cause.** The fix for a copy's later land let a removal stand until one of its lines is back. Here an earlier keep had put new lines in their place.

**Fix.** A removal stands so only while nothing is there that the kept version's base lacks.

**Test.** `checks/bugs/tests/git/keeping-gits-commits-in-two-conflicts-gives-its-file.sh`.

**On the way.** Two fixes to one condition were each tested before the other had landed.

**Cost.** None: it is the client's planning.
