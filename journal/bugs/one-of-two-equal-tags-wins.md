# One of two equal tags wins

Area: Keys

Found by a tester who read the code. Two jobs made one tag name at once on one node. Both succeeded, and the name could never be read.

**Cause.** The name was checked against the tags that the view had applied.

**Fix.** A node takes calls with tags one at a time, from the check until its view has the tag, and first learns what other nodes have saved. One call may not
hold a name twice. A client sends a tag to the first node of its region while that answers, so that jobs of one region meet there.

**On the way.** An older test of shared names set its scene with two tags in one call, and with tags of cuts that the node lacks. It now imports those, and
checks the same.

**Test.** [`one-of-two-equal-tags-wins.py`](../../checks/bugs/tests/keys/one-of-two-equal-tags-wins.py).

**Cost.** A tag waits for one more round to every replica group. Nodes of different regions can still each take a name at the same moment.
