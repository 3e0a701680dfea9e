# A view is rebuilt from many streams

Area: The feed and the layout

**Found by** a tester of storage. With 108 streams that each began with 1 MB of text, a leaf never rebuilt its view.

**Cause.** An answer had at least one pack of every stream, and did not fit a frame.

**Fix.** No further stream is added to an answer of 16 MiB.

**Test.** `checks/bugs/tests/feed/view-is-rebuilt-from-many-streams.py`.

**Cost.** None.
