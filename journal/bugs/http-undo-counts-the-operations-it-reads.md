# An undo by HTTP counts the operations that it reads

Area: Crashes and limits

**Found by** a run of all scripts on a busy machine. The undo in `limits/http-undo-and-pick-fit-in-memory.py` aborted its node once.

**Cause.** [The earlier fix](http-undo-and-pick-fit-in-memory.md) counted files and a branch's work, but not operations read by id. The undo kept 256 of about 1 MB each, and their decoded forms. Even when it passed, the node's data reached 974 of its 1,024 MiB. Also, 16 answers of 8 MiB could be on their way before any was counted.

**Fix.** A client inside a node counts each operation that it reads by id. Its answers on their way fit in an eighth of the budget. An undo that has no room for a batch of operations halves it. The same undo now peaks at 368 MiB.

**Test.** `checks/bugs/tests/limits/http-undo-counts-the-operations-it-reads.py`, which checks the peak and so needs no luck.

**Cost.** Any HTTP call that needs more operations at once than its share is refused. A node with under 4 GiB asks for fewer batches at once.
