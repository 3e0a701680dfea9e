# A rescue that was finished after `--reopen` left a rule twice

Area: Backups

**Found by** a reviewer of `accept-loss`.

**Cause.** `--reopen` makes a missing rule again, though the rescue may still save the first.

**Fix.** A run that saves work again in an open cluster ends each rule that is equal to an older one. To make no rule at `--reopen` would leave the path open meanwhile.

**Test.** `checks/bugs/tests/backups/reopening-doubles-no-rule.py`

**Cost.** If that run is killed just before this step, or also accepts a further loss, both rules stay until `ogv protect` replaces them.
