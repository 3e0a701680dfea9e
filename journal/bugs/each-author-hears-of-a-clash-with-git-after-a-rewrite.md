# After a rewrite, one author does not hear of a clash with Git

Area: Git

**Found by** reading [the fix for two authors](each-author-hears-of-a-clash-with-git.md).

**Cause.** Reduction sets a held edit against those that have spent its gaps, or against the one that its scaffold settles. Whoever rewrites a new line spends only that line's gaps.

**Fix.** None was found. A plain stale edit was tried in the same scene: its conflict names the line's first writer, and not the one who rewrote it. So to make Git's side on an older view would only tell another author.
A scaffold for just that line would not count either, as an edit is filed under its own spent gaps first. To name both takes a new rule of reduction, and so a new level.

**Test.** `checks/bugs/tests/git/each-author-hears-of-a-clash-with-git-after-a-rewrite.py`.

**Cost.** None.
