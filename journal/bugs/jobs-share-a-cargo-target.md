# A queue's jobs run each other's builds

Area: Branches and review

**Found by** a tester who tried public reports. With the manual's `CARGO_TARGET_DIR` and two jobs, a broken branch was merged in 6 of 10 rounds, and the sound one was blamed in the rest.

**Cause.** Cargo names a package by its path within the workspace, and judges it by times. Both copies were written before the first build.

**Fix.** Each copy builds in a numbered directory within the named one, and holds a lock on it against other queues. It takes the lock before its files are written, so they are newer than any build there. A queue with several jobs stops if an option or a file of settings makes Cargo share a directory. A private view of every cache would need mounts, which containers forbid.

**Test.** `checks/bugs/tests/branches/queue-jobs-that-share-a-cargo-target-merge-no-broken-branch.py` and `checks/bugs/tests/branches/test-gets-only-the-variables-sockets-and-builds-that-are-its-own.py`.

**Cost.** One build directory for each job, and each starts cold once.
