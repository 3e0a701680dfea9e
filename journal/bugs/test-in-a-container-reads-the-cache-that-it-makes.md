# A test in a container reads the cache that it makes

Area: Branches and review

**Found by** a tester of the queue. The first run made `~/.cache` and could not read it. Main then passed, so a sound branch was blamed.

**Cause.** Landlock allows only what stood beside the way to a key when the run began. A rule for the directory above would allow the key too.

**Fix.** A run that fails and leaves something new in such a directory is made again. The script's container now also lacks the power to mount, as Docker's do, or it would no longer reach Landlock.

**Test.** `checks/bugs/tests/branches/test-in-a-container-reads-the-cache-that-it-makes.py`.

**Cost.** Under Landlock, a failing test can run five times, if each run or another program adds something there.
