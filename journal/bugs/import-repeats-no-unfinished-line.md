# An import repeats no line that lacked its newline

Area: Git

Found by a tester of the fixes to working copies and Git. Git appended to a file with no final newline, in three commits that each clashed and were
kept. Two lines were there twice.

**Cause.** Git's last line had a newline in the tree, so it counted as gone and was written again.

**Fix.** Lines are matched as if both texts ended in a newline.

**Test.** `checks/bugs/tests/git/import-repeats-no-unfinished-line.sh`.

**On the way.** Nothing failed.

**Cost.** None.
