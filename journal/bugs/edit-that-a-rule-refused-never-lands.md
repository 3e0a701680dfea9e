# An edit that a new rule had refused for good landed later

Area: Keys

**Found by** a tester who checked the record of a load with faults. The author followed the hint and made it on a branch, so the entry was there twice.

**Cause.** A crashed node had taken the edit before the rule. The node that refused the second send did not ask for silent seats.

**Fix.** As in [refused-work-never-turns-up-later](refused-work-never-turns-up-later.md).

**Test.** `checks/bugs/tests/keys/edit-that-a-rule-refused-never-lands.py`

**Cost.** See there.
