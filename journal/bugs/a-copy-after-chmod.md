# A copy after `chmod -R`

Area: Working copies

Found by a tester who read the code. After `chmod -R 755 .`, no change of mode landed again.

**Cause.** An executable lock file was taken for a disk that has no modes.

**Fix.** In that case a new plain file is made and looked at.

**Cost.** One file made and removed in each command, while the lock is executable.

**Test.** [`modes-land-after-chmod-r.py`](../../checks/bugs/tests/copies/modes-land-after-chmod-r.py).
