# After a rewrite, one author does not hear of a clash with Git

Area: Git

**Found by** reading [the fix for two authors](each-author-hears-of-a-clash-with-git.md). This is still open.

**Cause.** It was not traced. That fix does not reach a line that one person has changed and another has rewritten.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/git/each-author-hears-of-a-clash-with-git-after-a-rewrite.py`.

**Cost.** None.
