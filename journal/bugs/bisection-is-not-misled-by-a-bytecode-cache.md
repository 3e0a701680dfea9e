# A bisection is not misled by a cache of bytecode

Area: Watches and history

**Found by** a tester of reports. Python ran the last tree's bytecode, so `bisect` gave a wrong answer.

**Cause.** Python trusts its cache while a file has the same size and second, and two versions were written within one.

**Fix.** A copy waits for the next second before it writes a path again. A time in the future would need no wait, but `make` warns of those.

**Test.** `checks/bugs/tests/watches/bisection-is-not-misled-by-a-bytecode-cache.py`.

**Cost.** A job runs at most one test a second while its trees differ in the same file.
