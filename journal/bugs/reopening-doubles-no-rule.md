# A rescue that was finished after `--reopen` left a rule twice

Area: Backups

**Found by** a reviewer of `accept-loss`.

**Cause.** `--reopen` makes a missing rule again, though the rescue may still save the first.

**Fix.** Every run with `--yes` ends each rule that is equal to an older one. At first only a run that saved work again in an open cluster did, which missed one that was killed, or that accepted a further loss. To make no rule at `--reopen` would leave the path open meanwhile.

**Test.** `checks/bugs/tests/backups/reopening-doubles-no-rule.py`, and `further-loss-after-reopening-doubles-no-rule.py` beside it.

**Cost.** One more read.
