# A queue fails every branch once its cache is cleared

Area: Branches and review

**Found by** a tester of guards, with `rm -rf`.

**Cause.** The directory was made once, and a grant that could not be opened was left out in silence.

**Fix.** It is made again before each run. If another named path is missing, the queue waits and blames nobody.

**Test.** `checks/bugs/tests/branches/queue-goes-on-after-its-cache-is-cleared.py`.

**Cost.** None.
