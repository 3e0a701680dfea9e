# Dropped line comes back once below a new line

Area: Working copies

**Found by** a tester of lines. `sync --merge` doubled a dropped line that had been kept after all.

**Cause.** The line was known by the one above it, and its author had since put another between them.

**Fix.** New local lines may stand between the two.

**Test.** `checks/bugs/tests/copies/dropped-line-comes-back-once-below-a-new-line.py`.

**Cost.** None.
