# A mirror joins packs after a killed gc

Area: Git

**Found by** a tester of assumptions about other programs. Packs piled up.

**Cause.** Any `gc.pid` was taken for a running gc.

**Fix.** As in Git, it counts for 12 hours, and not if its process on this host has ended.

**Test.** `checks/bugs/tests/git/mirror-joins-packs-after-a-killed-gc.py`.

**Cost.** None that was measured.
