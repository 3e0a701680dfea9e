# A file that 0.3 held for a move follows when it is kept

Area: Backups

**Found by** a tester of earlier releases. Kept after the upgrade, the file landed in the old directory.

**Cause.** Since 0.4 a file follows a move's note, and the moves of 0.3 have none.

**Fix.** For a held operation of an older format whose directory has no files, the client finds the move in that directory's log, where 0.3's claims list it. The test's bundle was written by 0.3.0.

**Test.** `checks/bugs/tests/backups/file-that-0.3-held-for-a-move-follows-when-kept.py`.

**Cost.** Reading such a conflict reads that log. Others cost the same as before.
