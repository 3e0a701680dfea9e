# A close that is repeated after an outage fails

Area: Branches and review

**Found by** a tester of Python. A close was saved and ended in `unavailable`, and its repeat said `not_found`.

**Cause.** As for [the command](repeat-succeeds-after-a-fault-that-follows-the-acknowledgement.md), which another tester found.

**Fix.** The same.

**Test.** `checks/bugs/tests/branches/close-that-is-repeated-after-an-outage-succeeds.py`.

**Cost.** None.
