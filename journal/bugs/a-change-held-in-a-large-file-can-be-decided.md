# A change that is held in a large file can be decided

Area: Large text

**Found by** a tester of replicas. Every decision on it failed with "upgrade the client".

**Cause.** A ranged read used the first release's call, whose form has no credits, traces or held changes.

**Fix.** Ranges are read with the same call as any other read.

**Test.** `checks/bugs/tests/large/held-change-can-be-decided.py`.

**Cost.** No calls or format. Latency was not measured.
