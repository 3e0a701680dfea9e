# A branch's test cannot sign as its queue

Area: Keys

**Found by** two testers. A test copied the queue's key file, and its author signed a pass for a failing branch. Another read the key from a descriptor that it had inherited.

**Cause.** A test ran as the queue's user, with all its files and open descriptors.

**Fix.** A test gets [only the paths that it needs](../hiding-keys-from-tests.md), and no descriptor is passed on.

**Test.** `checks/bugs/tests/branches/branchs-test-cannot-sign-as-its-queue.py`, `checks/bugs/tests/branches/test-inherits-no-open-file-of-its-queue.py`, `checks/bugs/tests/branches/test-reads-no-key-file-whoever-runs-it.py`.

**Cost.** A test cannot use `sudo` or mount anything, unless its user has no key file. With a key among its paths, no test is run.
