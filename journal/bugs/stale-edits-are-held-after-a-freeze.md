# Stale edits are held after a freeze

Area: Whole changes

**Found by** a tester of clusters. Just after a freeze or a heal, stale edits pushed out work that had landed 5 s before.

**Cause.** The check left out any group of which the node had no fresh word. That is right if the group is down, and wrong if the node was away.

**Fix.** With no fresh word of some group, the node asks most seats of a group that would save the edit how far their stores and views are, and checks against that. If
they do not answer, the write could not have been saved either. So writes still go on while another group is down, or a seat is recovering.

**Test.** `checks/bugs/tests/whole/stale-edits-are-held-after-a-freeze.py`.

**Cost.** While a group is out of reach, one round trip to other seats every 750 ms for each node, which the checks of that moment wait for. One new call between nodes.
Not measured.
