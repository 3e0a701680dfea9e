# Connections leave files for the disk

Area: Crashes and limits

Found by a tester of limits. With a limit of 1,024 files, 1,100 unfinished handshakes left none for the node's packs.

**Cause.** A node shook hands with 1,024 at once, whatever its limit.

**Fix.** Handshakes get an eighth of the files at most.

**Test.** [`connections-leave-files-for-the-disk.py`](../../checks/bugs/tests/limits/connections-leave-files-for-the-disk.py).

**Cost.** With few files, a burst of connections waits longer in the kernel's queue.
