# Edits of a large file can be undone

Area: Large text

**Found by** a tester of replicas. Each undo in a file of 52 MiB was refused, as "the file was read without its trace".

**Cause.** A ranged read used the first release's call, whose form has no credits, traces or held changes.

**Fix.** Ranges are read with the same call as any other read.

**Test.** `checks/bugs/tests/large/edits-can-be-undone.py`.

**Cost.** No calls or format. Latency was not measured.
