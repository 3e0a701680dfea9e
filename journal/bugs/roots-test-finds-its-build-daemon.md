# Root's test finds its build daemon

Area: Branches and review

**Found by** a tester of branches. `kill -0` of a shared daemon was not permitted, so every branch failed.

**Cause.** The rules of Landlock that [shut off `/proc`](../hiding-keys-from-tests.md#root) barred signals.

**Fix.** They are now rules for TCP ports, and allow every port. Rules for files would bar mounts in a test's own namespace.

**Test.** `checks/bugs/tests/branches/roots-test-finds-its-build-daemon.py`.

**Cost.** 65,536 system calls for each run as root.
