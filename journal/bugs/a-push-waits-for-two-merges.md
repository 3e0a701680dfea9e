# A push waits for two merges

Area: Git

**Found by** a tester who followed others' leads. An unanswered push stayed in its clone while its name was merged twice, once with the same commit. It was then sent and merged, and doubled an entry.

**Cause.** The gate compared a push only with the last merge of its name.

**Fix.** It goes back through every merge that the push had not seen.

**Test.** `checks/bugs/tests/git/push-that-waited-for-two-merges-doubles-no-entry.py`.
