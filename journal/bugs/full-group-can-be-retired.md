# A full group can be retired

Area: The feed and the layout

**Found by** a tester of clusters. A group with full disks could not vote, so no layout could be chosen.

**Cause.** A vote is synced first, and replacing a file needs a free block.

**Fix.** The ballot and the layout each have a spare file, written in place when replacing fails. A reserve that is deleted when needed was rejected: the logs, which
retry every 100 ms, would take the room first.

**Test.** `checks/bugs/tests/feed/full-group-can-be-retired.py`.

**Cost.** Two files of about 64 KiB on each node. A file system that copies on write may still refuse.
