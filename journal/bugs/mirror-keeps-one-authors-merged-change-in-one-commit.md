# A mirror keeps one author's merged change in one commit

Area: Git

**Found by** a tester of the fixes to Git. Its deletes became a commit of the submitter's.

**Cause.** The fix that credits a merged branch gave each file with no new line to whoever merged it.

**Fix.** Such a file goes with the first writer's.

**Test.** `checks/bugs/tests/git/mirror-keeps-one-authors-merged-change-in-one-commit.py`.

**Cost.** None that was measured.
