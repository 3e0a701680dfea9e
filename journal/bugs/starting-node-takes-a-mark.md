# A starting node takes a mark

Area: Backups

**Found by** CI, where `accept-loss-spares-later-sound-work.py` could not set its scene. On crowded cores that happened in 2 runs of 24.

**How it showed.** `ogv node --new-disk` said that another process was using the directory, although the manual lets the node be running.

**Cause.** The command looked for the directory's owner once, and then waited for the lock in order to write one. A node that started in between took the lock for good.

**Fix.** If it cannot get the lock, it looks again. The node has written the owner by then.

**Test.** `checks/bugs/tests/backups/starting-node-takes-a-mark.py`.

**Cost.** None.
