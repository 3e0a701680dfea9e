# `accept-loss` dropped a rule that only another release knew

Area: Backups

**Found by** a tester of suspected losses. In the midst of an upgrade, the command neither made nor named a lost protection rule, and unreviewed work landed.

**Cause.** It asks each node for its rules as a client, and passed over every refusal.

**Fix.** It gives nothing up while any node has another release. It names each other node that does not answer. To stop for those too would let one dead leaf keep the cluster closed.

**Test.** `checks/bugs/tests/backups/lost-rule-that-another-release-knows-is-made-again.py`.

**Cost.** The upgrade must be finished or taken back first.
