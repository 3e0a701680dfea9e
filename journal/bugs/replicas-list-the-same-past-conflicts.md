# Replicas list the same conflicts at a past token

Area: Watches and history

Found by a tester of history. With a small cache, one region listed 12 conflicts at a token and the other only some.

**Cause.** The mark that a file had needed its track lived in its cache entry. A reader could move the file past a conflict and its decision, stash
it, and lose the mark in an eviction. The index then never learnt that the file had been contested.

**Fix.** The marks are a set beside the cache, and only the index takes them out.

**Test.** `checks/bugs/tests/watches/replicas-list-the-same-past-conflicts.py`.

**Cost.** One lock of a small set whenever a file needs its track. Not measured.
