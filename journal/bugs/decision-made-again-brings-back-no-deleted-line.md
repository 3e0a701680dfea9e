# A decision that is made again brings back no deleted line

Area: Decisions

Found by a tester of clients. Somebody deleted a line in a contested stretch after the decider had looked. Keeping the held side put it back, and
nobody was told.

**Cause.** A stale decision is made again if it removes and drops no more than it did. Nothing compared what it restores.

**Fix.** It may restore only lines that it would have restored as it was seen.

**Test.** `checks/bugs/tests/decisions/decision-made-again-brings-back-no-deleted-line.py`.

**On the way.** Nothing failed.

**Cost.** Such a decision is not saved, and its decider must look again.
