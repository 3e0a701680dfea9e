# A named delete of a secret lands

Area: Working copies

**Found by** a tester of clients, as a regression. `ogv land old/.env new` left the delete out in silence, as `new/.env` was like it.

**Cause.** An earlier fix replaced the test that the old path is named with the test that only that end is covered.

**Fix.** Either will do.

**Test.** [`named-delete-of-a-secret-lands.sh`](../../checks/bugs/tests/copies/named-delete-of-a-secret-lands.sh).

**Cost.** None.
