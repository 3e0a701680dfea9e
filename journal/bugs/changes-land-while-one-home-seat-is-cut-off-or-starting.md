# Changes land while one seat of the home is cut off or starting

Area: Whole changes

**Found by** a tester of the core. Changes from other regions failed for some keys for as long as the fault lasted.

**Cause.** A node passed each key's changes to one seat, and avoided that only if it was silent.

**Fix.** After a retryable failure it asks the next seat, and asks the first one last for 10 s. The second copy is marked as a repeat, and its refusal does not speak for the first.

**Test.** `checks/bugs/tests/whole/changes-land-while-one-home-seat-is-cut-off-or-starting.py`.

**Cost.** None without a fault.
