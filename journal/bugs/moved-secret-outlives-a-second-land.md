# A changed secret that has moved outlives the next land

Area: Working copies

Found by a tester of the fixes to working copies and Git. A tracked `.env` was changed and moved with its directory. The first land left it alone, and
the second deleted it from the tree.

**Cause.** An earlier fix knew the move only from the other files that moved with it, and those had landed.

**Fix.** A changed secret that has kept its name is never split into a delete and a skipped file, unless its old path is named.

**Test.** `checks/bugs/tests/copies/moved-secret-outlives-a-second-land.sh`.

**On the way.** The earlier fix was tested with one land.

**Cost.** None.
