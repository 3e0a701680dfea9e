# A plain move of a file that others deleted

Area: Working copies

Found by a tester of working copies and Git. After a plain `mv`, a sync turned the move into a new file, and the land brought someone's deleted file
back.

**Cause.** A plain sync took a missing file that was gone from the tree as deleted on both sides.

**Fix.** It looks for moves first, and leaves the file as it does after `ogv mv`.

**Cost.** One scan, in a sync that meets such a file.

**Test.** [`sync-after-mv-keeps-a-delete.sh`](../../checks/bugs/tests/copies/sync-after-mv-keeps-a-delete.sh).
