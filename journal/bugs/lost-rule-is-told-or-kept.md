# A lost rule is made again

Area: Backups

**Found by** a tester of the operator's tools. `accept-loss` gave up a pack with a rule, and said nothing. The path then took unreviewed lands.

**Cause.** The command was older than rules.

**Fix.** It lists the rules before the vote, and makes each that is gone again before it opens the cluster.

A rule that no view has any more, or whose run was interrupted after the vote, cannot be made again. So the command and the manual tell the admin to check.

**Test.** `checks/bugs/tests/backups/lost-rule-is-told-or-kept.py`.

**Cost.** Its JSON has `protected_again`.
