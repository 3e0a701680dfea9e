# A typed merge keeps a held deletion beside it

Area: Decisions

**Found by** a tester who followed up a suspicion. A held deletion next to the typed lines was lost, and not listed.

**Cause.** A stretch that touched the typed change was taken for merged by hand.

**Fix.** It is taken unless the typed change overlaps it or has its lines. What is passed over is listed under `left`.

**Test.** `checks/bugs/tests/decisions/typed-merge-keeps-a-deletion-beside-it.py`.

**Cost.** No calls or format. Latency was not measured.
