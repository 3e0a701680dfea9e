# Health is bad when nothing can be saved

Area: Backups

**Found by** a tester of the operator's tools. Three nodes that had lost each other all passed every health check.

**Cause.** A seat that was once ready no longer looked at its peers.

**Fix.** A seat that has heard from no majority for 15 s raises an alarm.

**Test.** `checks/bugs/tests/backups/health-is-bad-when-nothing-saves.py`.

**Cost.** None.
