# A test in a container reads the cache that it makes

Area: Branches and review

**Found by** a tester of the queue. The first run made `~/.cache` and could not read it. Main then passed, so a sound branch was blamed.

**Cause.** Landlock allows only what stood beside the way to a key when the run began. A rule for the directory above would allow the key too.

**Fix.** A test has [a home of its own](../hiding-keys-from-tests.md). The first fix ran a failed test up to five times, which did not help one that had left a lock.

**Test.** `checks/bugs/tests/branches/test-in-a-container-reads-the-cache-that-it-makes.py`.

**Cost.** A cache that is to last must be named.
