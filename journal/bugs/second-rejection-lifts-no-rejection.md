# A second rejection lifts no rejection

Area: Branches and review

**Found by** a tester of the gate. A named reviewer rejected a branch, got a new key, and rejected it again. The branch then merged.

**Cause.** Any review by a successor ended the old key's rejection, and the rule did not name the new key.

**Fix.** Only a successor's approval ends it.

**Test.** `checks/bugs/tests/branches/second-rejection-lifts-no-rejection.py`.

**Cost.** None.
