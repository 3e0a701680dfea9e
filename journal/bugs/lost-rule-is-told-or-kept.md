# A lost rule is made again

Area: Backups

**Found by** a tester of the operator's tools. `accept-loss` gave up a pack with a rule, and said nothing. The path then took unreviewed lands.

**Cause.** The command was older than rules.

**Fix.** It lists the rules before the vote, and makes each that is gone again before it opens the cluster.

At first only the command's memory had that list, so a run that was killed after the vote lost it. It now goes into the layout with the vote, where any admin's run finds it.

A rule that no view has any more cannot be made again. So the command and the manual tell the admin to check.

**Test.** `checks/bugs/tests/backups/lost-rule-is-told-or-kept.py`, and `interrupted-rescue-keeps-a-lost-rule.py` beside it.

**Cost.** Its JSON has `protected_again`. The layout grows by the size of the rules at each rescue.
