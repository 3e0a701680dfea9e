# An imported tag holds no edit that has no rival

Area: Git

**Found by** a tester of the Git connector. Bob's edit was held after an import that had not changed his file.

**Cause.** The tree had visited a tag on a merged branch. Its return wrote the old lines again, with new gaps.

**Fix.** The return drops the visit's edits, so the old gaps are live again. The node puts those edits on hold in the same pack, which leaves them in the tree if anyone has built on them meanwhile. A first import into an empty tree has no readers to spare, and returns as before, which is cheaper to reduce.

**What was weighed.** A first version sent the next commit in the batch of the return, and the node held it. Killing an import of 40 tags again and again showed that. A drop alone is stale, and one of the manner `Yields` is malformed. Making Bob's edit again would need a refusal and a read for every stale edit, in every interface.

**Test.** `checks/bugs/tests/git/imported-tag-holds-no-edit-that-has-no-rival.py`, `checks/bugs/tests/git/visits-of-a-later-import-leave-no-trace.py`.

**Cost.** One more operation in the log, a wait after each return, and a change of the wire. A move or a delete of a file that the visit has moved or deleted is still held.
