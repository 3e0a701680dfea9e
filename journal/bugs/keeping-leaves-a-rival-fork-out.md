# Keeping an edit leaves a rival fork out

Area: Decisions

**Found by** a tester of these fixes. `--keep` of a deletion also put in an earlier rewrite of that line by the same key.

**Cause.** The first fix for [a copy's lands](keeping-a-copys-last-land-gives-its-file.md) took any earlier fork by one author. And forks contended only if both wrote.

**Fix.** A fork is taken only if the kept edit names it. Two forks that remove one line contend.

**What went wrong.** This was a regression: author and stamp are no evidence that one edit had seen another.

**Test.** `checks/bugs/tests/decisions/keep-leaves-a-rival-fork-out.py`.

**Cost.** No calls or format. Latency was not measured.
