# An edit is kept against a link or a delete on a branch

Area: Branches and review

**Found by** a tester of branches. An edit of a file that main had made a link could only be dropped, and `--all` against a delete was refused.

**Cause.** The mode was merged apart from the lines, and keeping both sides had no case for a delete.

**Fix.** Whether the file is a link goes with the lines that win. Keeping both sides keeps the file.

**Test.** `checks/bugs/tests/branches/edit-is-kept-against-a-link-or-a-delete-on-a-branch.py`.

**Cost.** None.
