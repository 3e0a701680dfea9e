# Copying back fits in memory

Area: The feed and the layout

**Found by** a tester of storage. A node with an empty disk and 60 streams to copy ran out of memory.

**Cause.** Each stream's queue was bounded, and not their sum. A stream of few large packs was also taken for news, and decoded whole for the views.

**Fix.** No fetch begins while 8 MiB wait for the disk, but for a stream whose writer is pushing. What a store copies before it has started is no news.

**Test.** `checks/bugs/tests/feed/copying-back-fits-in-memory.py`.

Bounding the queues at 32 MiB and then at 8 MiB did not pass the test. The decoding was the larger part.

**Cost.** The node's peak fell from over 230 MiB, where it aborted, to 146 MiB. Copying was not timed.
