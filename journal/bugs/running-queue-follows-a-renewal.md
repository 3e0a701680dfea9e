# A running queue follows a renewal

Area: Keys

**Found by** a tester of the gate. A queue whose key had been renewed ended with "the key has expired".

**Cause.** It saved a failed test without looking for a renewal.

**Fix.** It signs the failure again under the new grant.

**Test.** `checks/bugs/tests/keys/running-queue-follows-a-renewal.py`.

**Cost.** None.
