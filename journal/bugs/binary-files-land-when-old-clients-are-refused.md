# Binary files land when old clients are refused

Area: The feed and the layout

**Found by** a tester of the operator's tools. After `cluster upgrade --old-clients false`, no client could land a file that needs chunks.

**Cause.** Every release signs chunks in format 1, so that equal bytes have one id, and all of format 1 was refused.

**Fix.** Chunks are always admitted. They change no tree.

**Test.** `checks/bugs/tests/feed/binary-files-land-when-old-clients-are-refused.py`.

**Cost.** A client of version 0.1 can still store chunks, and no edit that uses them.
