# A resent merge is not new to a watch

Area: Watches and history

**Found by** a tester of clients, under partitions. A merge that reached several nodes was listed once for each.

**Cause.** A watch passes over an operation that was applied at its earlier cut. A merge's claim only lists edits, so it has no fate in its files.

**Fix.** It also passes over a claim that was published at the earlier cut.

**Test.** `checks/bugs/tests/watches/resent-merge-is-not-new.py`.

**Cost.** One more call for each such claim that the earlier cut has.
