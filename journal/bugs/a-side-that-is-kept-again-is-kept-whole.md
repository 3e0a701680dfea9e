# A side that is kept again is kept whole

Area: Decisions

**Found by** a tester of undo. Keep, undo and keep again left a line that the side deletes.

**Cause.** The undone decision is still a contender in the tree, and was taken for the rival. The line that the undo had restored then passed for one added beside.

**Fix.** A rival of which nothing stands is ignored, and a line that the kept side removes from its base always goes.

**Test.** `checks/bugs/tests/decisions/side-kept-again-is-kept-whole.py`.

**Cost.** No calls or format. Latency was not measured.
