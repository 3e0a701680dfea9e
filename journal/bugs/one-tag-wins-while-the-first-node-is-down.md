# Two tags share a name while the first node is down

Area: Watches and history

**Found by** reading the fix for two regions' tags.

**Cause.** Clients sent tags to the cluster's first node, which takes them one at a time. Without it, each went to its own region, and neither saw the other's that was in flight.

**Fix.** The node that gets a tag or an import's batch passes it to the first node that has not stopped, in one order: the home region's first, and seats before others. If that cannot save it, the next is asked. Clients no longer choose.
So clients that reach only their own region meet too, and so do two keys' imports that go to the home region, which were spread over its seats.

**What was weighed.** One order in the clients would have left those two cases. Refusing tags in a region that is cut off would break the promise that it takes writes.

**Test.** `checks/bugs/tests/watches/one-tag-wins-while-the-first-node-is-down.py`.

**Cost.** One more hop. Nodes that differ on which is in reach, as in a partition, can still save two tags of one name. Both are then kept, and a read by that name is refused.
