# A late copy of a commit

Area: Git

Found by a tester who checked records of clients under faults. A stalled connection delivered an old commit's operation again, and the next import
brought every later commit a second time.

**Cause.** The search for the last commit stopped at the newest one in each stream.

**Fix.** It goes on past an operation that the cut before its pack has already.

**Cost.** One more read for each stream that has imports.

**Test.** [`late-copy-does-not-restart-an-import.py`](../../checks/bugs/tests/git/late-copy-does-not-restart-an-import.py).
