# Main lost an edit of a file that was read on its branch

Area: Branches and review

**Found by** a tester of branches. The edit was acknowledged, and was in no tree and no conflict.

**Cause.** A merge gives a branch's new file another id. The edit named the old one, which is no file of main, and nothing refused that.

**Fix.** If a node does not know a file that an edit of main names, it fetches the file's creator. If that is work on a branch, it refuses the operation, and says to read the file on main.

**Test.** `checks/bugs/tests/branches/edit-of-a-file-read-on-its-branch-is-not-lost-on-main.py`

**Cost.** One look-up in memory for each edit at admission, and a fetch for a file that the view does not know.
