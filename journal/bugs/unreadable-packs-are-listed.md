# A rescue lists the packs that it cannot read

Area: Backups

**Found by** a tester of the fixes to the cluster, by reading. Damage takes the rest of its run of packs with it, and `accept-loss` reported an empty `given_up` all the same.

**Cause.** The rescue stepped over packs that a store could not read, and said nothing.

**Fix.** It lists them, in JSON as `unreadable`. Their operations cannot be named, as a run is one compressed stream.

**Test.** `checks/bugs/tests/backups/rescue-keeps-work-when-an-upgrades-grant-is-lost.py`.

**Cost.** None.
