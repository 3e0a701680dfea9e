# The queue merges no branch that is rejected or changed during its test

Area: Whole changes

**Found by** two testers. The queue merged a branch that had been rejected while its test ran, and work that its author had undone meanwhile.

**Cause.** It merged what it had signed before the test. Outside protected paths, no node looks at reviews.

**Fix.** After the tests it reads its branches again, and cuts the batch short before the first that has changed, ended or no longer has the reviews that it needs. The first version counted anyone's rejection, so a key whose reviews count for nothing could have kept the queue testing.

**Test.** `checks/bugs/tests/branches/queue-merges-no-branch-that-is-rejected-during-its-test.py`, `checks/bugs/tests/branches/queue-heeds-a-rejection-outside-protected-paths.py`, `checks/bugs/tests/branches/queue-merges-no-work-that-was-undone-during-its-test.py`, `checks/bugs/tests/branches/queue-heeds-no-rejection-that-does-not-count.py`.

**Cost.** One more read for each round. The branches behind such a one are tested again.
