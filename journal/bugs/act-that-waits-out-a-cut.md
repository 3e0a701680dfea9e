# An act that waits out a partition names the state after it

Area: Branches and review

**Found by** a tester who checked clients' records against the promises. `reject` or `close` began in a cut-off `global` region, waited for the heal, and succeeded. The branch was then merged, or still open.

**Cause.** The state was read at an incomplete `latest`. Only the write waited. The look for a merge that had beaten the act then cleared the warning, which 0.4.0 still gave.

**Fix.** With `global` placement, `latest_to_act_on` waits for every group, as the write would. Starts, reviews, closes, submits and rules use it.
With `regional` placement a cut-off side must still be able to reject. There an objection or a close that was worked out at an incomplete cut fails, if the look after it finds another state.
That needs a heal within one round trip, and has no test. A warning that sticks was not chosen, as the act would still miss. `key revoke NAME` still goes by what is in reach, so that a key can be stopped while a group is down.

**Test.** `checks/bugs/tests/branches/rejection-that-waits-out-a-cut-blocks-the-branch.py`, `checks/bugs/tests/branches/close-that-waits-out-a-cut-closes-the-branch.py`.

**Cost.** With `global` placement these acts wait while any one group has no majority. A rule takes one more call.
