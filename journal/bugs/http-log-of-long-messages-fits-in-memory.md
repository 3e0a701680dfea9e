# The HTTP log of long messages fits in memory

Area: Crashes and limits

Found by a tester of limits. Six plain reads of `/v1/log` aborted a node of 2 GiB, when 1,000 messages had 250 KB each.

**Cause.** A page had `limit` whole operations, and nothing counted it until its JSON was built.

**Fix.** A page of `log` or `branches` ends at 8 MiB. A client inside a node counts each list that it is sent in the node's budget, so that holds for every HTTP call.

**Test.** [`http-log-of-long-messages-fits-in-memory.py`](../../checks/bugs/tests/limits/http-log-of-long-messages-fits-in-memory.py).

**Cost.** A page may be shorter than its `limit` and still have a `next`. Readers of large pages may be told to come again.
