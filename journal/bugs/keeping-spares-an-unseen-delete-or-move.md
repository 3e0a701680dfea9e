# Keeping a change spares a delete or move that it never showed

Area: Decisions

**Found by** a tester of the web page. Keeping a held change undid a delete or move that had landed since the look.

**Cause.** A stale decision is made again if it removes no more lines. Names were not compared.

**Fix.** It is not made again if it would name a file whose name has changed, change a file that was not shown, or meet a new rival.

**Test.** `checks/bugs/tests/decisions/keeping-spares-an-unseen-delete-or-move.py`.

**Cost.** No calls or format. Latency was not measured.
