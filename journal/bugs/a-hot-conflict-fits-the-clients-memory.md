# A hot file's conflict fits the client's memory

Area: Crashes and limits

**Found by** a tester of overload and limits. `ogv conflicts` ran out of 3 GiB for a file of 60 KB.

**Cause.** Each side listed every later writer in its stretch, and all the text there, so the report grew with contenders times later edits.

**Fix.** That for [the node](a-hot-conflict-fits-the-nodes-memory.md), which runs the same code.

**Test.** `checks/bugs/tests/limits/hot-conflict-fits-the-clients-memory.py`.

**Cost.** No calls or format. Latency was not measured.
