# A slow download finishes

Area: Crashes and limits

Found by a tester of the fixes to keys and limits. A download that was read steadily at 16 KB/s was cut off after 4 MB.

**Cause.** The new limit of 30 s for each piece took the kernel's send buffer, which wakes a writer only when a third of it is free, for a stall.

**Fix.** Such a connection is closed only while half of the node's budget is in use.

**Test.** [`slow-download-finishes.py`](../../checks/bugs/tests/limits/slow-download-finishes.py).

**Cost.** On a node that is short of memory, a very slow reader is still cut off.
