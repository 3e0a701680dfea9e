# A node with an unread log stops on SIGTERM

Area: Crashes and limits

**Found by** a tester of what ogv assumes of libraries. With its output on a stalled pipe, a node ignored the signal.

**Cause.** The log's guard prints to standard output when it is dropped with a full queue. We had assumed that it only waits a second.

**Fix.** Another thread drops it, and is waited for one second.

**Test.** `checks/bugs/tests/limits/node-with-an-unread-log-stops-on-sigterm.py`.

**Cost.** None.
