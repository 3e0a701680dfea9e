# The queue outlasts a link that no disk can hold

Area: Whole changes

**Found by** a tester of the gate. An empty symbolic link anywhere on main ended every queue and `ogv test`.

**Cause.** A copy for tests had to have every file.

**Fix.** It leaves such a file of main out, with a warning, as a working copy does. A branch that brings one fails.

**Test.** `checks/bugs/tests/branches/queue-outlasts-a-link-that-no-disk-can-hold.py`.

**Cost.** None.
