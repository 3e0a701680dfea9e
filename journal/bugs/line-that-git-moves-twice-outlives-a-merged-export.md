# A line that Git moves twice outlives a merged export

Area: Git

**Found by** a tester of the fixes to Git. The line left a list with no conflict.

**Cause.** Read, and not proved: the shared version, with the held move taken back, had the line twice, and each side seemed to remove one.

**Fix.** Doubles are taken out after that step too. The first script already passed once Git's lines went below entries, which only changed its scene. So it now tries 320 lists, of which two lost a line before these fixes. Its control was wrong, and now moves nothing.

**Test.** `checks/bugs/tests/git/line-that-git-moves-twice-outlives-a-merged-export.py`.

**Cost.** None that was measured.
