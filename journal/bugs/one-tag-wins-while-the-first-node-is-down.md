# Two tags share a name while the first node is down

Area: Watches and history

**Found by** reading the fix for two regions' tags. This is still open.

**Cause.** Tags meet at the cluster's first node, which takes them one at a time. Without it, each region checks its own, and neither sees the other's that is in flight.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/watches/one-tag-wins-while-the-first-node-is-down.py`.

**Cost.** None.
