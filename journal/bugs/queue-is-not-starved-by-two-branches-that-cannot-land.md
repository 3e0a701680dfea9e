# The queue is not starved by two branches that cannot land

Area: Whole changes

**Found by** a tester of the gate. The queue tested two old branches in turn for good, and never reached those behind them.

**Cause.** A branch whose merge had missed three times was set aside for 20 s. The tests of the other took longer, so it was back, and still the oldest.

**Fix.** Misses are counted for each state, and every three send it further back.

**Test.** `checks/bugs/tests/branches/queue-is-not-starved-by-two-branches-that-cannot-land.py`.

**Cost.** None.
