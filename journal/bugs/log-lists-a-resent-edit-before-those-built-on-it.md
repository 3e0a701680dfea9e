# The log lists a resent edit before those built on it

Area: Clients

A tester of records of requests found an edit that was saved twice listed as newer than its children.

**Cause.** The log kept the copy of least height, and sorted by time. A node that is behind seals packs that are low and late.

**Fix.** The first copy is the first in the log's own order. A file's history is ordered by height, and goes by the lowest.

**Test.** [`log-lists-a-resent-edit-before-those-built-on-it.py`](../../checks/bugs/tests/watches/log-lists-a-resent-edit-before-those-built-on-it.py).

**Cost.** None measured. Only an operation with several copies takes more look-ups.
