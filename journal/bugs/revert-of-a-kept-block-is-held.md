# Git's revert of a kept block is held

Area: Git

Found by a tester of the fixes to working copies and Git. Git's three lines were kept by a decision, someone changed one, and Git reverted its commit.
The import dropped the revert in silence.

**Cause.** The change was drafted on an old version, which never had those lines, so the draft was empty.

**Fix.** If the old version lacks lines that the change removes and that still stand, it is drafted on the present text.

**Test.** `checks/bugs/tests/git/revert-of-a-kept-block-is-held.sh`.

**On the way.** An earlier fix of clashes brought this in. If people have rewritten every line that Git removes, there is still nothing to hold.

**Cost.** None.
