# A decision that is made again takes nothing unseen

Area: Decisions

**Found by** a tester of the core. It also took an edit that had come to wait with the change after the look.

**Cause.** A decision on a held change ignored which contenders it covered.

**Fix.** If there are others, nothing is saved, and the decider looks again.

**Test.** `checks/bugs/tests/decisions/decision-made-again-takes-nothing-unseen.py`.

**Cost.** No calls or format. Latency was not measured.
