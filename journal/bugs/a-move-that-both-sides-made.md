# A move that both sides made

Area: Git

Found by a tester of the fixes to working copies and Git. People moved `a` to `b` and made a new `a`, and Git did the same. The import wrote the new
text into `b`.

**Cause.** Git sees a rewrite and an addition, and the import went by that.

**Fix.** If Git has a file's bytes at the path to which people have moved it, and has changed its old path, that is the same move.

**Cost.** None that is known; not measured.

**Test.** [`import-of-a-move-that-both-made.sh`](../../checks/bugs/tests/git/import-of-a-move-that-both-made.sh).
