# One of two regions' tags gets the name

Area: Watches and history

**Found by** a tester of history. Both succeeded, and nothing could be read at the name.

**Cause.** Tags met only at the first node of their region.

**Fix.** They go to the cluster's first node, and to their region's only if that fails.

**Test.** `checks/bugs/tests/watches/one-of-two-regions-tags-wins.py`.

**Cost.** Round trips to that region, and up to a third of the timeout if it is cut off. Two tags can then still share a name.
