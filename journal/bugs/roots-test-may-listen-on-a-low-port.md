# Root's test may listen on a low port

Area: Branches and review

**Found by** a tester of the queue. Once keys were hidden, a test that ran as root could not listen on port 80, so sound branches failed.

**Cause.** Root has no power over the machine's network from within a user namespace.

**Fix.** A test [gets no user namespace](../hiding-keys-from-tests.md#root).

**Test.** `checks/bugs/tests/branches/roots-test-may-listen-on-a-low-port.py`.

**Cost.** None.
