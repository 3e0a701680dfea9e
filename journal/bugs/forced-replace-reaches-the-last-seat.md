# A forced replace reaches the last seat

Area: Backups

**Found by** a tester of the operator's tools. With two machines gone and the third restarted, `cluster replace --force` failed for ever.

**Cause.** It connected as a client, and a seat that is alone serves none.

**Fix.** With `--force` the command calls the nodes as one of them, by a certificate from the directory's authority. It starts from the newest layout that any of them
has, so a stale directory undoes nothing.

**Test.** `checks/bugs/tests/backups/forced-replace-reaches-the-last-seat.py`.

**Cost.** It waits up to 5 s, twice, for addresses that are silent.
