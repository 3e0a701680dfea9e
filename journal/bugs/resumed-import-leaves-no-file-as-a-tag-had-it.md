# A resumed import leaves no file as a tag had it

Area: Git

**Found by** a tester of the fixes for Git imports. If an import is killed while the tree visits a tag, and someone edits a file before the next run, that file keeps the tag's old lines. The next import reports no clash.

**Cause,** as read from the code. An import that is killed while it visits a tag does not take the visit back in a file that someone has edited since.

**Fix.** None has been tried, and the bug is open.

**Test.** `checks/bugs/tests/git/resumed-import-leaves-no-file-as-a-tag-had-it.py`.
