# An exact list of conflicts stays the same

Area: Watches and history

Found by the simulator. A list at a token gained a `pending_change` after 2 s.

**Cause.** Young claims were hidden by the present time, also at an exact cut.

**Fix.** An exact list has every pending change.

**Test.** `checks/bugs/tests/watches/exact-list-of-conflicts-stays.py`.

**Cost.** An exact list of a busy repository has the changes that were landing at that moment.
