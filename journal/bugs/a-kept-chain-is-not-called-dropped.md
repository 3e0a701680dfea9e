# A chain that is kept is not called dropped

Area: Decisions

**Found by** a tester of clients. Keeping a held change with a second edit on top listed one of its lines as dropped.

**Cause.** An edit never carried the claimed edits under it, as a held change is settled whole. So the earlier links were dropped one by one, and counted, although the
last had placed their lines.

**Fix.** That for [large edits](a-kept-large-edit-is-not-called-dropped.md), which had the same cause.

**Test.** `checks/bugs/tests/decisions/kept-chain-is-not-called-dropped.py`.

**Cost.** No calls or format. Latency was not measured.
