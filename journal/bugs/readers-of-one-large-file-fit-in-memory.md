# Readers of one large file fit in memory

Area: Crashes and limits

**Found by** a tester of the fixes to limits. 200 HTTP clients asked for one text file of 60 MB, and a node with 2 GiB aborted.

**Cause.** An answer was counted only once it was built. The bound on loads ended before the text was copied, and the HTTP interface put a file of over 48 MiB together from ranges for every caller at once.

**Fix.** A load lasts until the text is copied, and a copy of over 4 MiB takes one even if the file is cached. Putting a file together takes room in the budget first.

**Test.** `checks/bugs/tests/limits/readers-of-one-large-file-fit-in-memory.py`.

**Cost.** Such reads queue, and after 5 s are refused as `overloaded`. A read of a large file always goes to another thread; not measured.
