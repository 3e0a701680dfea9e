# A move beside a protected path can be merged

Area: Branches and review

**Found by** a tester of the gate. A ready branch was refused for the test that it had passed.

**Cause.** Only the gate counted a note's target among the changed paths.

**Fix.** `Laid::paths` has the targets, for the gate, `submit` and the queue alike.

**Test.** `checks/bugs/tests/branches/move-beside-a-protected-path-can-be-merged.py`.

**Cost.** None.
