# A full log disk stops no node

Area: Crashes and limits

Found by a tester who read the code. A node whose log was on a full disk aborted at its next line, and at each start.

**Cause.** The logger reported its failed write with `eprintln!`, which panics if that fails too. A failure to print the node's address also ended it.

**Fix.** The logger's own errors are dropped, and a failed announcement is only logged.

**Test.** [`full-log-disk-stops-no-node.py`](../../checks/bugs/tests/limits/full-log-disk-stops-no-node.py).

**Cost.** Lines that do not fit are lost.
