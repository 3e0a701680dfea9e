# Keeping Git's delete removes Git's lines

Area: Git

Found by a tester of the fixes to working copies and Git. Git deleted two lines, between which a decision had put Ada's. Keeping that removed Ada's
line, and left Git's.

**Cause.** Lines that were no longer next to each other counted as gone.

**Fix.** Each line that still stands is removed by itself, and what others put between stays.

**Test.** `checks/bugs/tests/git/kept-delete-removes-gits-lines.sh`.

**On the way.** Nothing failed.

**Cost.** None.
