# Nodes name the same authors in a large file

Area: Large text

**Found by** a tester of replicas. In a text file of 52 MiB, two nodes named different authors for one line at one token.

**Cause.** A file that fits in no answer is read in ranges, and the node that has it needs none. A ranged read used the first release's call, whose form has no credits,
traces or held changes.

**Fix.** Ranges are read with the same call as any other read.

**Test.** `checks/bugs/tests/large/nodes-name-the-same-authors.py`.

**Cost.** No calls or format. Latency was not measured.
