# A kept change keeps its move of a large file

Area: Large text

**Found by** a tester of replicas. Keeping a change reported its move of a 52 MiB file as applied, and the file stayed.

**Cause.** A ranged read used the first release's call, whose form has no credits, traces or held changes. So the file seemed to have no part in the conflict.

**Fix.** Ranges are read with the same call as any other read.

**Test.** `checks/bugs/tests/large/kept-change-keeps-its-move.py`.

**Cost.** No calls or format. Latency was not measured.
