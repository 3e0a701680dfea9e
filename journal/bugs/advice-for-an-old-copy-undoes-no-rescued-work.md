# The advice for an old copy undoes no rescued work

Area: Backups

**Found by** a tester of the operator's tools. The manual said to copy a working copy's files over a new clone after `accept-loss`. That undid all that others had landed since its last sync.

**Cause.** The advice was from when all later work was given up.

**Fix.** The manual and the error of `sync --restored` say to carry over the copy's own edits, and whole files only where work was lost.

**Test.** None: the program did as it was told.

**Cost.** None.
