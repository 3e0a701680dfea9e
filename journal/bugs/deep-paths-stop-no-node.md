# Deep paths stop no node

Area: Crashes and limits

Found by a tester of limits. One change with 5,000 files, each 250 directories deep, aborted all three nodes of 2 GiB, and again at each start.

**Cause.** Each directory above a path had a row, keyed by its whole path: 500 KB for one such file. Rows stayed in memory until there were 400,000, and applying never waited for a commit.

**Fix.** Only a directory of at most 16 parts and 256 bytes has a row. Any other is told by the paths beneath it. A file knows the clashing paths above it by number, as those rows had the same fault.
Uncommitted rows are weighed in bytes, and a large batch waits while they take half as much as the caches. The change now lands, at a peak of 290 MiB.

**Test.** [`deep-paths-stop-no-node.py`](../../checks/bugs/tests/limits/deep-paths-stop-no-node.py).

**Cost.** Views are rebuilt once. A question about a deep directory takes a seek in each run of the table.
