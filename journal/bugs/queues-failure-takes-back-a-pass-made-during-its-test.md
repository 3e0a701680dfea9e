# The queue's failure leaves a pass that was made during its test

Area: Branches and review

**Found by** a tester of the gate and the queue. A branch got a review and a pass while the queue tested it. The queue then printed "Failed", and `submit` still merged it.

**Cause.** The queue numbered its word as of the start of the round. Other failures are numbered by the time.

**Fix.** One function numbers every act, and the queue gives it the number that it has read after the test.

**Test.** `checks/bugs/tests/branches/queues-failure-takes-back-a-pass-made-during-its-test.py`.

**Cost.** None.
