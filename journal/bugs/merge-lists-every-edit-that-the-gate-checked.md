# A merge publishes all the edits that the gate checked

Area: Branches and review

**Found by** a tester of the gate. A merge that was built by hand added a line and removed it again, and listed only the first edit. The line reached a protected file.

**Cause.** Nothing compared a listing's count with its part.

**Fix.** The gate refuses a listing that is not its whole part.

**Test.** `checks/bugs/tests/branches/merge-lists-every-edit-that-the-gate-checked.py`.

**Cost.** None.
