# Git's held removal is of the line that stands

Area: Git

**Found by** a tester of undo. Git changed a line, changed it back, and then deleted it in a commit that was held. Keeping all left the line.

**Cause.** The commit was made on the newest view whose text fitted. That was from before the change and its revert, so it removed an older line with the same text.

**Fix.** If imports have changed the file since that view, their edits are made on it first.

**Test.** [`keep-all-leaves-no-line-that-git-reverted-and-deleted.sh`](../../checks/bugs/tests/git/keep-all-leaves-no-line-that-git-reverted-and-deleted.sh), and `a_held_removal_is_of_the_line_that_git_has_brought_back` in `crates/git`.

**Cost.** Two more reads for such a clash. Not measured.
