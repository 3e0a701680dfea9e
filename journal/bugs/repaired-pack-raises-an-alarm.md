# A repaired pack raises an alarm

Area: Backups

**Found by** a tester of clients under load. Damage that was repaired showed only in the log.

**Cause.** Only a failed repair raised an alarm.

**Fix.** A repair raises one for ten minutes.

**Test.** `checks/bugs/tests/backups/repaired-pack-raises-an-alarm.py`.

**Cost.** `/healthz` fails for that long.
