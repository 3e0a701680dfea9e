# A large region can be replaced

Area: The feed and the layout

**Found by** a tester of the operator's tools. With `regional` placement on 6, 3 and 3 machines, losing the six blocked every change of layout.

**Cause.** A quorum was most of the groups, and that region had half of them, with the first.

**Fix.** With `regional` placement a quorum is most regions, each by most of its groups.

**Test.** `checks/bugs/tests/feed/large-region-can-be-replaced.py`.

**Cost.** Where regions have unequal numbers of groups, an old and a new quorum need not meet. So during this upgrade, two changes on the two sides of a cut could both be
chosen. The manual already says to leave the layout alone then, and nodes that move shards unasked [now need both](unasked-layouts-meet-an-older-quorum.md).
