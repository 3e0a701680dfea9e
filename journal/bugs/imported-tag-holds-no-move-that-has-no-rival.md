# An imported tag holds no move that has no rival

Area: Git

**Found by** reading the fix for edits of lines. A move was held after an import had visited a tag that lacks its file.

**Cause.** The return from a visit retracted its edits of lines, but made each name again. That made older moves and deletes stale.

**Fix.** It retracts the visit's edits of names too.

**Test.** `checks/bugs/tests/git/imported-tag-holds-no-move-that-has-no-rival.py`.

**Cost.** None.
