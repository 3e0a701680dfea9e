# The queue tests again once an outage is over

Area: Branches and review

**Found by** a tester of the queue. A service that the test needs was down for a moment, and a sound branch then waited for good.

**Cause.** The queue took a failure of main to last until main changed. Where all work goes through the queue, it never does.

**Fix.** Nothing announces the end of an outage, so main is tested again after a pause, which doubles from 5 s to 10 minutes.

**Test.** `checks/bugs/tests/branches/queue-tests-again-once-an-outage-is-over.py`.

**Cost.** Those runs, while main fails and a branch waits for it.
