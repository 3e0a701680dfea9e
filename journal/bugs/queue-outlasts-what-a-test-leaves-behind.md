# The queue outlasts what a test leaves behind

Area: Whole changes

**Found by** two testers. After a test had left another user's directory, or 600 nested ones, the queue ended, at every start.

**Cause.** Any error in clearing a copy was final.

**Fix.** It removes what it can, and goes on in a new directory.

**Test.** `checks/bugs/tests/branches/queue-outlasts-what-a-test-leaves-behind.py`, `checks/bugs/tests/branches/queue-outlasts-a-containers-files.py`.

**Cost.** After such a test, the whole tree is written again, at a new path.
