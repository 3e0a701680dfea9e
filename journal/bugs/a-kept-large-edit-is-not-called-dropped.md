# A large edit that is kept is not called dropped

Area: Large text

**Found by** a tester of overload and limits. The result said "dropped 60306 held lines", all of which were in the file.

**Cause.** An edit never carried the claimed edits under it, as a held change is settled whole. So the earlier links were dropped one by one, and counted, although the
last had placed their lines.

**Fix.** An edit carries those under it that wait in the same held change.

**Test.** `checks/bugs/tests/large/kept-edit-is-not-called-dropped.py`.

**Cost.** No calls or format. Latency was not measured.
