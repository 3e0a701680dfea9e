# One tag wins while a node is down

Area: Keys

**Found by** a tester of the fixes to keys. With a region's first node down, two jobs there could both make a tag of one name.

**Cause.** A node takes tags one at a time, but if the first failed, each client went on to a node of its own choice.

**Fix.** Clients try the region's nodes in the layout's order. One that answers at all gets the whole timeout, since it may yet save the tag.

**Test.** `checks/bugs/tests/keys/one-tag-wins-while-a-node-is-down.py`.

**Cost.** One more round trip, and 2 s for each silent node. Two jobs can still part ways if a node stops or returns between them.
