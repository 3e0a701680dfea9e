# A test leaves nothing running, and ends at its limit

Area: Whole changes

**Found by** a tester of assumptions. Under `timeout`, a test's server outlived it, and answered for the next, so a broken branch was merged. A test that read the terminal hung the queue.

**Cause.** A shell led the test's process group, and was to kill it. `timeout` leaves such a group, and a read of the terminal stops all of it, the shell too.

**Fix.** Each run has a keeper: a process with a session of its own, which adopts every orphan of the command and kills them all. Killing only the session would have missed daemons, such as `pg_ctl start` leaves.

**Test.** `checks/bugs/tests/branches/test-under-timeout-leaves-nothing-running.py`, `checks/bugs/tests/branches/test-that-asks-at-the-terminal-ends-at-its-limit.py`.

**Cost.** Each run starts `ogv` once more. A build daemon that a test starts no longer serves the next, unless it is started before the queue.
