# Keep removes a rivals line that another file happened to lose

Area: Decisions

**Found by** a tester of the fixes to decisions. One change set a timeout from 10 to 30 in one file, and from 30 to 60 in another. Keeping a stale 20 left the 30 beside it. No release had this.

**Cause.** The fix for [moves between files](keep-loses-no-line-moved-from-another-file.md) took any text that the change removed elsewhere for a move.

**Fix.** It uses [the same signs](keep-spares-a-rivals-opposite-change-elsewhere.md) as a move within a file.

**Test.** `checks/bugs/tests/decisions/keep-removes-a-rivals-line-that-another-file-happened-to-lose.py`.

**Cost.** Two single lines that change places between files are taken for two edits.
